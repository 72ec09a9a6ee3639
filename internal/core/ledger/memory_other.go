//go:build !linux

package ledger

func adviseHugePages([]byte) {}
