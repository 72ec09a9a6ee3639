//go:build !linux

package signermark

// statOrigin omits the birth time, which a copy can keep on these systems.
func statOrigin(path string) (Origin, error) { return statInode(path) }
