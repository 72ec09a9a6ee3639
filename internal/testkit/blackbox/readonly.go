package blackbox

import (
	"io"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
)

// readOnlyFS neither changes nor locks an audited disk.
type readOnlyFS struct{ vfs.ReadOnlyOS }

func (readOnlyFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
