//go:build !linux

package devnet

import "syscall"

// KillOnParentExit does nothing: only Linux has a parent death signal.
func KillOnParentExit(*syscall.SysProcAttr) {}
