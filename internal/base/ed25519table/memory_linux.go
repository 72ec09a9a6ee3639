package ed25519table

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// allocatePermanentEntries returns count entries that are never freed, in huge pages if the kernel grants them.
// With small pages, nearly every lookup in the base point's table misses the TLB.
func allocatePermanentEntries(count int) []entry {
	const hugePageBytes = 2 << 20
	memory, err := unix.Mmap(-1, 0, count*int(unsafe.Sizeof(entry{}))+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return make([]entry, count)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages only cost time.
	return unsafe.Slice((*entry)(unsafe.Pointer(&memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageBytes])), count)
}
