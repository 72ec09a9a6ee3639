//go:build !linux

package vfs

// StartWriteback does nothing: only Linux has sync_file_range.
func (osFile) StartWriteback(_, _ int64) {}
