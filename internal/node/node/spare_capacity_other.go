//go:build !linux

package node

func readSystemTimes() (idleSeconds, totalSeconds float64) { return 0, 0 }
