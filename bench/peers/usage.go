package main

import (
	"io/fs"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/internal/cluster"
)

func rusageCPU(who int) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(who, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// cpuOfEnded returns the CPU time of all the children that have ended.
func cpuOfEnded() time.Duration { return rusageCPU(unix.RUSAGE_CHILDREN) }

// cpuOf returns the CPU time of those processes that have not ended.
func cpuOf(processes []*cluster.Process) (sum time.Duration) {
	for _, p := range processes {
		var used unix.Timespec
		clock := int32(^p.PID()<<3 | 2) // as clock_getcpuclockid(3) makes it
		if unix.ClockGettime(clock, &used) == nil {
			sum += time.Duration(used.Nano())
		}
	}
	return sum
}

// diskBytes returns the room taken by the files under dir whose names match.
func diskBytes(dir, pattern string) (bytes float64, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		matches, err := filepath.Match(pattern, entry.Name())
		if !matches {
			return err
		}
		var stat unix.Stat_t
		err = unix.Lstat(path, &stat)
		bytes += float64(stat.Blocks * 512)
		return err
	})
	return bytes, err
}
