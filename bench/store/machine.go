//go:build linux

package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

var (
	memoryMiB = flag.Int("memory", 512, "with -serve, the node's MiB of memory, the page cache included")
	iops      = flag.Int("iops", 3000, "with -serve, the node's disk reads a second, and its writes")
	nodeCores = flag.Int("node-cores", 2, "with -serve, the node's cores")
)

// machine is a small machine within this one: a cgroup (version 1) of each kind, inside those that this process is in.
type machine map[string]string

// newMachine limits the disk that holds a folder.
func newMachine(dir string) (machine, error) {
	var stat unix.Stat_t
	own, err := os.ReadFile("/proc/self/cgroup")
	if err = errors.Join(err, unix.Stat(dir, &stat)); err != nil {
		return nil, err
	}
	m := machine{}
	for line := range strings.Lines(string(own)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if kind, _, _ := strings.Cut(fields[1], ","); kind == "memory" || kind == "blkio" || kind == "cpu" {
			m[kind] = filepath.Join("/sys/fs/cgroup", kind, fields[2], fmt.Sprint("echomem-bench-", os.Getpid()))
			err = errors.Join(err, os.Mkdir(m[kind], 0o755))
		}
	}
	if err != nil || len(m) < 3 {
		return m, errors.Join(errors.New("-serve needs root, and version 1 cgroups for memory, blkio and cpu"), err)
	}
	limit := fmt.Sprintf("%d:%d %d", unix.Major(stat.Dev), unix.Minor(stat.Dev), *iops)
	return m, errors.Join(
		m.set("memory", "memory.limit_in_bytes", *memoryMiB<<20), m.set("cpu", "cpu.cfs_quota_us", *nodeCores*100_000),
		m.set("cpu", "cpu.shares", *nodeCores*16*1024), // so that it has them on a busy machine too
		m.set("blkio", "blkio.throttle.read_iops_device", limit), m.set("blkio", "blkio.throttle.write_iops_device", limit),
	)
}

func (m machine) set(kind, file string, value any) error {
	return os.WriteFile(filepath.Join(m[kind], file), fmt.Append(nil, value), 0)
}

func (m machine) take(pid int) (err error) {
	for kind := range m {
		err = errors.Join(err, m.set(kind, "cgroup.procs", pid))
	}
	return err
}

func (m machine) remove() (err error) {
	for _, dir := range m {
		err = errors.Join(err, os.Remove(dir))
	}
	return err
}

// usage is what a machine has used so far, and its private memory now.
type usage struct{ reads, readBytes, writes, private float64 }

func (m machine) usage() (u usage, err error) {
	sum := func(kind, file, name string) (total float64) {
		text, readErr := os.ReadFile(filepath.Join(m[kind], file))
		err = errors.Join(err, readErr)
		for line := range strings.Lines(string(text)) {
			if f := strings.Fields(line); len(f) > 1 && f[len(f)-2] == name {
				n, parseErr := strconv.ParseFloat(f[len(f)-1], 64)
				total, err = total+n, errors.Join(err, parseErr)
			}
		}
		return total
	}
	u = usage{
		sum("blkio", "blkio.throttle.io_serviced", "Read"), sum("blkio", "blkio.throttle.io_service_bytes", "Read"),
		sum("blkio", "blkio.throttle.io_serviced", "Write"), sum("memory", "memory.stat", "rss"),
	}
	return u, err
}
