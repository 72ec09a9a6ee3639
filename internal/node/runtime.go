package node

import (
	"os"
	"runtime/debug"
)

// gcPercent is low because the heap is mostly pointer-free state: marking it is cheap, while Go's
// default of 100 would double the resident size.
const gcPercent = 40

// tuneRuntime sets the garbage collector's default. The GOGC environment variable overrides it.
func tuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
