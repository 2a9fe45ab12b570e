package process

// Pebble's cache is allocated by malloc, on whichever thread reads a block. The GNU C library gives threads arenas of their
// own, and memory that is freed in one cannot be used by another, so a cache of 51 MiB came to take 190. This asks for one
// arena, before the runtime has started a thread.

/*
#include <malloc.h>
#include <stdlib.h>

__attribute__((constructor)) static void use_one_arena(void) {
#ifdef M_ARENA_MAX
	if (!getenv("MALLOC_ARENA_MAX")) {
		mallopt(M_ARENA_MAX, 1);
	}
#endif
}
*/
import "C"
