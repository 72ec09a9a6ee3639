//go:build !amd64

package multihash

func forEachPath[T any](t T, test func(T)) { test(t) }
