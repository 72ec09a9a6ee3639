// Package privatefile durably creates files that only their owner can read.
package privatefile

import (
	"errors"
	"os"
	"path/filepath"
)

// Create writes data to a new file at path, and fails if path exists. After an error it leaves no file.
// It also syncs the directory, because fsync on a file does not cover the file's name.
func Create(path string, data []byte) error {
	file, err := os.OpenFile(filepath.Clean(path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close(), syncDirectory(filepath.Dir(path))); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(filepath.Clean(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
