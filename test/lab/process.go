//go:build linux

package lab

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
)

type process struct {
	cmd    *exec.Cmd
	doomed atomic.Bool   // the test is ending it
	exited chan struct{} // closed once cmd.ProcessState is set
}

// Start runs `serve` for each node, and does not wait. A node that exits by
// itself fails the test.
func (l *Lab) Start(nodes ...int) {
	l.t.Helper()
	for _, node := range nodes {
		logPath := l.LogPath(node)
		log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		l.must(err)
		p := &process{cmd: exec.Command(l.Binary, append([]string{"serve", "--dir", l.NodeDir(node)}, l.Serve...)...), exited: make(chan struct{})}
		// The nodes share this machine, so each gets the threads of a small one.
		p.cmd.Env = slices.Concat(os.Environ(), l.Env, []string{"GOMAXPROCS=2", skewVariable + "=" + l.skewFile(node)})
		if l.MixedVerifiers {
			p.cmd.Env = append(p.cmd.Env, "GODEBUG="+[]string{"", "cpu.avx512ifma=off", "cpu.avx512ifma=off,cpu.fma=off"}[node%3])
		}
		p.cmd.Stdout, p.cmd.Stderr = log, log
		p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		l.must(p.cmd.Start())
		l.must(log.Close())
		l.processes[node] = p
		go func() {
			defer close(p.exited)
			err := p.cmd.Wait()
			if !p.doomed.Load() {
				l.t.Errorf("%s exited by itself (%v); see %s", l.Nodes[node].Name, err, logPath)
			}
		}()
	}
	l.note("start", nodes)
}

// Kill sends SIGKILL to those of the nodes that run, and waits for them to go.
func (l *Lab) Kill(nodes ...int) {
	l.note("kill", nodes)
	l.end(syscall.SIGKILL, nodes)
}

// Stop sends SIGTERM, on which a node must exit with 0.
func (l *Lab) Stop(nodes ...int) {
	l.note("stop", nodes)
	l.end(syscall.SIGTERM, nodes)
}

func (l *Lab) end(signal syscall.Signal, nodes []int) {
	start := history.Now()
	for _, node := range nodes {
		if p := l.processes[node]; p != nil {
			p.doomed.Store(true)
			_ = p.cmd.Process.Signal(signal) // an early exit is already reported
		}
	}
	for _, node := range nodes {
		p := l.processes[node]
		if p == nil {
			continue
		}
		overdue := time.AfterFunc(Patience, func() { _ = p.cmd.Process.Signal(syscall.SIGQUIT) })
		<-p.exited
		overdue.Stop()
		l.processes[node] = nil
		l.record(history.Event{Op: history.Ended, Node: l.Nodes[node].Name}, start)
		if signal == syscall.SIGTERM && !p.cmd.ProcessState.Success() {
			l.t.Errorf("%s did not stop cleanly: %v", l.Nodes[node].Name, p.cmd.ProcessState)
		}
	}
}

// Pause freezes the nodes. Their sockets stay open.
func (l *Lab) Pause(nodes ...int) { l.signal("pause", syscall.SIGSTOP, nodes) }

// Resume wakes paused nodes.
func (l *Lab) Resume(nodes ...int) { l.signal("resume", syscall.SIGCONT, nodes) }

func (l *Lab) signal(what string, signal syscall.Signal, nodes []int) {
	l.note(what, nodes)
	for _, node := range nodes {
		l.must(l.processes[node].cmd.Process.Signal(signal))
	}
}

func (l *Lab) note(what string, nodes []int) {
	l.record(history.Event{Op: history.Fault, Note: fmt.Sprint(what, " ", nodes)}, history.Now())
}

// Favour gives the test, and the nodes that it starts from now on, the processor ahead of other tests. It needs Isolate.
func Favour(t testing.TB) {
	const niceness = -10
	mustBeIsolated(t)
	// Each thread has a niceness of its own, and only a group's can be set at once.
	err := syscall.Setpgid(0, 0)
	if err == nil {
		err = syscall.Setpriority(syscall.PRIO_PGRP, 0, niceness)
	}
	if err != nil {
		t.Logf("this test shares the processor evenly with others: %v", err)
	}
}

// CPU returns the processor time that a running node has used.
func (l *Lab) CPU(node int) time.Duration {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", l.processes[node].cmd.Process.Pid))
	l.must(err)
	const userField, ticksASecond = 13, 100
	var user, system time.Duration
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(stat))[userField:], " "), &user, &system)
	l.must(err)
	return (user + system) * time.Second / ticksASecond
}

// WatchMemory samples a node's private memory: anonymous pages, resident or
// swapped out. peak ends the watch and returns the most bytes seen.
func (l *Lab) WatchMemory(node int) (peak func() int64) {
	p := l.processes[node]
	stop, most := make(chan struct{}), make(chan int64, 1)
	go func() {
		for seen := int64(0); ; {
			seen = max(seen, privateMemory(p.cmd.Process.Pid))
			select {
			case <-time.After(20 * time.Millisecond):
				continue
			case <-stop:
			case <-p.exited:
			}
			most <- seen
			return
		}
	}()
	return func() int64 {
		close(stop)
		bytes := <-most
		if bytes == 0 {
			l.t.Fatal("could not read the node's memory")
		}
		return bytes
	}
}

// privateMemory gives 0 for a process that has gone.
func privateMemory(pid int) (bytes int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for line := range strings.Lines(string(status)) {
		var field string
		var kiB int64
		if _, err := fmt.Sscan(line, &field, &kiB); err == nil && (field == "RssAnon:" || field == "VmSwap:") {
			bytes += kiB << 10
		}
	}
	return bytes
}
