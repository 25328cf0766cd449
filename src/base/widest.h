#pragma once

// Marks a function of plain loops, of which compilers make vector code. On x86-64 it is built for three widths, and the
// loader picks one. ThreadSanitizer cannot run that choice.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define DRIFTWAY_WIDEST [[gnu::flatten, gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define DRIFTWAY_WIDEST [[gnu::flatten]]
#endif
