package devnet

import "syscall"

// KillOnParentExit makes the kernel kill the child if the launcher dies without stopping it.
func KillOnParentExit(attributes *syscall.SysProcAttr) {
	attributes.Pdeathsig = syscall.SIGKILL
}
