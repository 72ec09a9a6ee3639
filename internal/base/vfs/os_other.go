//go:build !linux

package vfs

// StartWriteback does nothing: only Linux has sync_file_range.
func (osFile) StartWriteback(_, _ int64) {}

// StartReadahead does nothing: not every other system has posix_fadvise.
func (osFile) StartReadahead(_, _ int64) {}

// Preallocate does nothing: only Linux has fallocate.
func (osFile) Preallocate(_, _ int64) {}

func evictFromPageCache(File, int64, int64) {}
