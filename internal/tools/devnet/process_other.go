//go:build !linux

package devnet

import "syscall"

// killOnParentExit does nothing: only Linux has a parent death signal.
func killOnParentExit(*syscall.SysProcAttr) {}
