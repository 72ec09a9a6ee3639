package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

func countCachedBytes(t *testing.T, path string) (byteCount int) {
	file, err := os.Open(filepath.Clean(path))
	requireNoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	requireNoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	requireNoError(t, err)
	defer func() { requireNoError(t, unix.Munmap(mapping)) }()
	pages := make([]byte, len(mapping)/os.Getpagesize()+1)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Skipf("mincore: %v", errno)
	}
	for _, page := range pages {
		byteCount += int(page&1) * os.Getpagesize()
	}
	return byteCount
}

func TestOldRecordsLeaveThePageCacheAndStayReadable(t *testing.T) {
	const segmentBytes = cachedLogBytes / 2
	log, payload := &segmentLog{fileSystem: vfs.OS{}, directory: t.TempDir(), segmentBytes: segmentBytes, id: 1}, bytes.Repeat([]byte{7}, 3<<20)
	probePath := filepath.Join(log.directory, "probe")
	requireNoError(t, vfs.WriteFileAtomically(log.fileSystem, probePath, payload[:1<<16]))
	if vfs.EvictFromPageCache(log.fileSystem, probePath, 0, 1<<16); countCachedBytes(t, probePath) > 0 {
		t.Skip("the file system keeps evicted pages")
	}
	requireNoError(t, log.createSegment(1))
	for log.segment <= 3 {
		_, err := log.appendRecord(sliceRecord, payload)
		if requireNoError(t, err); log.isFull() {
			requireNoError(t, log.startNextSegment())
		}
	}
	requireNoError(t, log.closeFile())
	if byteCount := countCachedBytes(t, log.getSegmentPath(1)); byteCount > segmentBytes/2 {
		t.Errorf("%d bytes of the oldest segment are cached, expected at most %d", byteCount, segmentBytes/2)
	}
	reader := logReader{log: log}
	defer reader.close()
	if read, err := reader.readRecord(sliceRecord, location{segment: 1, length: uint32(len(payload))}); err != nil || !bytes.Equal(read, payload) {
		t.Errorf("the first record has %d bytes and error %v, expected its payload", len(read), err)
	}
}
