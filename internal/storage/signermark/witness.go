package signermark

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Witnesses are empty files whose names end in the marked height, so a backup that is copied over them does not lower it. They
// are renamed after the mark is synced, and are never synced themselves: a witness may be too low or absent, but never too high.
// The zero value has no file. It is not thread-safe.
type Witnesses struct {
	fileSystem vfs.FS
	prefix     string
	// paths holds the file of each directory. It need not exist.
	paths []string
	// Height and Path are those of the highest witness that OpenWitnesses found.
	Height types.Height
	Path   string
}

// OpenWitnesses reads the witnesses of a validator in directories. It skips a directory that it cannot list.
func OpenWitnesses(fileSystem vfs.FS, directories []string, chainID types.Hash, nodeKey crypto.Ed25519PublicKey) Witnesses {
	witnesses := Witnesses{fileSystem: fileSystem, prefix: fmt.Sprintf("signed-%x-%x-", chainID[:8], nodeKey[:8])}
	for _, directory := range directories {
		names, _ := fileSystem.ListDirectory(directory)
		highestHeight := types.Height(0)
		for _, name := range names {
			if suffix, isOwn := strings.CutPrefix(name, witnesses.prefix); isOwn {
				height, _ := strconv.ParseUint(suffix, 10, 63)
				highestHeight = max(highestHeight, types.Height(height))
			}
		}
		path := witnesses.getPath(directory, highestHeight)
		if witnesses.paths = append(witnesses.paths, path); highestHeight > witnesses.Height {
			witnesses.Height, witnesses.Path = highestHeight, path
		}
	}
	return witnesses
}

func (w *Witnesses) getPath(directory string, height types.Height) string {
	return filepath.Join(directory, fmt.Sprintf("%s%d", w.prefix, height))
}

// Advance moves the witnesses to height, unless one was above it at the start. It gives up a directory that it cannot write,
// such as one outside the home of a sandboxed service.
func (w *Witnesses) Advance(height types.Height) {
	if height < w.Height {
		return
	}
	var movedPaths []string
	for _, oldPath := range w.paths {
		newPath := w.getPath(filepath.Dir(oldPath), height)
		if newPath == oldPath || w.fileSystem.Rename(oldPath, newPath) == nil || w.createFile(newPath) == nil {
			movedPaths = append(movedPaths, newPath)
		}
	}
	w.paths = movedPaths
}

func (w *Witnesses) createFile(path string) error {
	if err := w.fileSystem.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := w.fileSystem.Create(path)
	if err != nil {
		return err
	}
	return file.Close()
}
