package devnet

import "syscall"

// killOnParentExit makes the kernel kill the child if the launcher dies without stopping it.
func killOnParentExit(attributes *syscall.SysProcAttr) {
	attributes.Pdeathsig = syscall.SIGKILL
}
