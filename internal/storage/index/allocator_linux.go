package index

// Pebble takes its cache and memtables from malloc, on whichever thread runs the goroutine. glibc gives
// each thread an arena of its own, and memory that is free in one is of no use to the others. One arena saves
// about 50 MB; see journal/reference-index.md. The limit must be set before the runtime starts its threads.
// A fixed mmap threshold keeps the memtables out of that arena, where they cost about 35 MB of fragmentation.

/*
#include <malloc.h>
#include <stdlib.h>

__attribute__((constructor)) static void configureAllocator(void) {
#ifdef M_ARENA_MAX
	if (getenv("MALLOC_ARENA_MAX") == NULL) {
		mallopt(M_ARENA_MAX, 1);
	}
	if (getenv("MALLOC_MMAP_THRESHOLD_") == NULL) {
		mallopt(M_MMAP_THRESHOLD, 256 << 10);
	}
#endif
}
*/
import "C"
