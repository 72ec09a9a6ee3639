//go:build !linux

package devnet

// setBatchScheduling does nothing: only Linux has SCHED_BATCH.
func setBatchScheduling() (restore func()) { return func() {} }
