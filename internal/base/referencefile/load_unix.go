//go:build unix

package referencefile

import (
	"fmt"
	"os"
	"syscall"
)

// minMappedBytes is the size from which a file stays on the disk, so that its size does not bound the history.
const minMappedBytes = 64 << 20

func loadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() < minMappedBytes {
		return os.ReadFile(path)
	}
	data, err := syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s into memory: %w", path, err)
	}
	return data, nil
}
