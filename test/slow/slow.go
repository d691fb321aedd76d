//go:build linux

// Package slow makes a disk, a link or a process on this machine slow, and not dead. It needs root.
// Each function returns how to mend it.
package slow

import (
	"bytes"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

// Disk freezes the file system that is mounted at dir for 0.8 s in each second. Writes and flushes then wait.
func Disk(dir string) (mend func() error, err error) {
	return stutter(`fsfreeze --freeze "$1"`, 0.8, `fsfreeze --unfreeze "$1"`, 0.2, dir)
}

// Process stops a process for 0.4 s in each 0.5.
func Process(pid int) (mend func() error, err error) {
	return stutter(`kill -STOP "$1"`, 0.4, `kill -CONT "$1"`, 0.1, strconv.Itoa(pid))
}

// stutter holds and releases in turn. A shell does it, which ends with a release even if the caller is killed:
// whatever waits for a frozen file system cannot be.
func stutter(hold string, held float64, release string, released float64, target string) (mend func() error, err error) {
	script := fmt.Sprintf(`set -e; trap 'mended=1' TERM; while [ -z "$mended" ]; do %s; sleep %g; %s; sleep %g; done`, hold, held, release, released)
	cmd := exec.Command("sh", "-c", script, "sh", target)
	var said bytes.Buffer
	cmd.Stderr = &said
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	return func() error {
		_ = cmd.Process.Signal(syscall.SIGTERM) // if it has ended, Wait says why
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("slowing %s: %w: %s", target, err, &said)
		}
		return nil
	}, cmd.Start()
}

// Links lets each of some IPv4 addresses send 8 Mbit/s through a network device, which must have no other queueing discipline.
func Links(device string, addresses ...string) (mend func() error, err error) {
	script := fmt.Sprintf("qdisc add dev %s root handle 1: htb\n", device)
	for i, address := range addresses {
		script += fmt.Sprintf("class add dev %s parent 1: classid 1:%x htb rate 8mbit quantum 65536\n", device, i+1)
		script += fmt.Sprintf("filter add dev %s parent 1: protocol ip prio 1 u32 match ip src %s/32 flowid 1:%x\n", device, address, i+1)
	}
	return func() error { return tc(fmt.Sprintf("qdisc del dev %s root\n", device)) }, tc(script)
}

func tc(script string) error {
	cmd := exec.Command("tc", "-batch", "-")
	cmd.Stdin = strings.NewReader(script)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("tc: %w: %s", err, out)
	}
	return nil
}
