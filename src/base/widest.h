#pragma once

// DRIFTWAY_FLAT marks a function that has all that it calls built into it.
//
// DRIFTWAY_WIDEST also marks one of plain loops, of which compilers make vector code. On x86-64 it is built for three
// widths, and the loader picks one.
//
// With a sanitizer both would take minutes to compile, and ThreadSanitizer cannot run the loader's choice.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define DRIFTWAY_FLAT
#define DRIFTWAY_WIDEST
#elif defined(__x86_64__) && !defined(__clang__)
#define DRIFTWAY_FLAT [[gnu::flatten]]
#define DRIFTWAY_WIDEST [[gnu::flatten, gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define DRIFTWAY_FLAT [[gnu::flatten]]
#define DRIFTWAY_WIDEST [[gnu::flatten]]
#endif
