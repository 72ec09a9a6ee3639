package node

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readSystemTimes() (idleSeconds, totalSeconds float64) {
	var allowed unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	statistics, _ := fileSystem.Stat() // After an error it lists no processor.
	for index, times := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			// A process of lower priority yields its time.
			idleSeconds += times.Idle + times.Iowait + times.Nice
			totalSeconds += times.Idle + times.Iowait + times.Nice + times.User + times.System + times.IRQ + times.SoftIRQ + times.Steal
		}
	}
	return idleSeconds, totalSeconds
}
