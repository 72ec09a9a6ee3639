//go:build !linux

package ed25519table

func allocatePermanentEntries(count int) []entry { return make([]entry, count) }
