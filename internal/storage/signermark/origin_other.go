//go:build !linux

package signermark

import "golang.org/x/sys/unix"

// statOrigin omits the birth time, which a copy can keep on these systems.
func statOrigin(path string) (Origin, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return Origin{inode: status.Ino}, err
}
