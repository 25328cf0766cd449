/* In place of libsodium's core.c, whose start picks code for the processor and opens the system's generator.
 * WebAssembly has neither, and the core is given its entropy. */
#include <stdlib.h>

int sodium_init(void) { return 0; }

void sodium_misuse(void) { abort(); }
