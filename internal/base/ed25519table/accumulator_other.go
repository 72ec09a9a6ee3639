//go:build !amd64

package ed25519table

// ListPaths returns the paths that this processor can run, from the slowest.
func ListPaths() []*Path { return []*Path{portablePath} }
