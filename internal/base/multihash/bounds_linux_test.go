package multihash

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestHashMessagesReadsNothingOutsideAMessage(t *testing.T) {
	pageSize := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 3*pageSize, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(pages) }()
	readable := pages[pageSize : 2*pageSize]
	if err := unix.Mprotect(readable, unix.PROT_READ); err != nil {
		t.Fatal(err)
	}
	var messages [][]byte
	for length := range 300 {
		messages = append(messages, readable[:length], readable[pageSize-length:])
	}
	forEachPath(t, func(t *testing.T) { requireStandardDigests(t, messages) })
}
