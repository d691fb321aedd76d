package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"tallowreach.example/echomem/client"
)

const (
	// LogFile, in a node's folder, collects the output of each process started for it.
	LogFile = "node.log"

	// stopGrace is how long a node may take over SIGTERM before it is killed.
	stopGrace = 60 * time.Second
	pollEvery = 50 * time.Millisecond
)

// Launch says how to start nodes. The zero value runs this program's `serve`.
type Launch struct {
	// Binary is the echomem program. It defaults to the running one.
	Binary string
	// Args follow `serve --dir DIR`.
	Args []string
	// Env holds NAME=VALUE entries that override this process's environment.
	Env []string
}

// Program returns the path of the program to run.
func (l Launch) Program() (string, error) {
	if l.Binary != "" {
		return l.Binary, nil
	}
	return os.Executable()
}

// Process is one run of a node. If its starter dies first, it gets SIGTERM.
type Process struct {
	Node Node

	cmd  *exec.Cmd
	log  string
	done chan struct{}
	err  error // set before done is closed
}

// Start starts one node, and does not wait for it to serve.
func (c *Cluster) Start(n Node, launch Launch) (*Process, error) {
	binary, err := launch.Program()
	if err != nil {
		return nil, err
	}
	p := &Process{Node: n, log: filepath.Join(c.NodeDir(n), LogFile), done: make(chan struct{})}
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	p.cmd = exec.Command(binary, slices.Concat([]string{"serve", "--dir", c.NodeDir(n)}, launch.Args)...)
	p.cmd.Env = slices.Concat([]string{"GOMAXPROCS=" + strconv.Itoa(c.coresPerNode(n))}, os.Environ(), launch.Env)
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.SysProcAttr = childAttributes()
	if err := p.cmd.Start(); err != nil {
		return nil, fmt.Errorf("starting %s: %w", n.Name, err)
	}
	go func() {
		defer close(p.done)
		if err := p.cmd.Wait(); err != nil {
			p.err = p.describeEnd(err)
		}
	}()
	return p, nil
}

// coresPerNode shares this machine among the nodes that run on it with n. A Go
// process that believes it has every core to itself spins on them all.
func (c *Cluster) coresPerNode(n Node) int {
	neighbours := c.where(func(host string) bool { return host == n.Host() || isLoopback(host) })
	return max(2, runtime.GOMAXPROCS(0)/max(1, len(neighbours)))
}

// StartAll starts each of nodes, or none.
func (c *Cluster) StartAll(nodes []Node, launch Launch) ([]*Process, error) {
	for _, n := range nodes {
		// Whatever holds the port would otherwise answer in the node's place.
		if _, api, _ := strings.Cut(n.API, "://"); !canListen(api) {
			return nil, fmt.Errorf("%s cannot listen on %s; is this lab, or another on the same ports, running already?", n.Name, api)
		}
	}
	processes := make([]*Process, 0, len(nodes))
	for _, n := range nodes {
		p, err := c.Start(n, launch)
		if err != nil {
			return nil, errors.Join(err, StopAll(processes))
		}
		processes = append(processes, p)
	}
	return processes, nil
}

// StopAll stops processes side by side.
func StopAll(processes []*Process) error {
	errs := make([]error, len(processes))
	var stopping sync.WaitGroup
	for i, p := range processes {
		stopping.Go(func() { errs[i] = p.Stop() })
	}
	stopping.Wait()
	return errors.Join(errs...)
}

// WaitReady returns once each process has been seen ready, or one has ended.
func WaitReady(ctx context.Context, processes ...*Process) error {
	for _, p := range processes {
		if err := p.waitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// CheckReady says why the first of processes that is running and not ready is not.
func CheckReady(ctx context.Context, processes ...*Process) error {
	for _, p := range processes {
		select {
		case <-p.done:
		default:
			if err := p.checkReady(ctx); err != nil {
				return fmt.Errorf("%s: %w", p.Node.Name, err)
			}
		}
	}
	return nil
}

func (p *Process) checkReady(ctx context.Context) error {
	health, err := client.New(p.Node.API, "", client.RetryFor(0)).HealthDetail(ctx) // any token may have been revoked
	if err == nil && health.State != client.Ready {
		return fmt.Errorf("it is %s: %s", health.State, health.Reason)
	}
	return err
}

func (p *Process) waitReady(ctx context.Context) error {
	for {
		err := p.checkReady(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollEvery):
		case <-p.done:
			return errors.Join(fmt.Errorf("%s ended before it was ready", p.Node.Name), p.err)
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s: %w: %w", p.Node.Name, ctx.Err(), err)
		}
	}
}

// PID returns the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal sends the process a signal.
func (p *Process) Signal(signal os.Signal) error { return p.cmd.Process.Signal(signal) }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process to end, and says why unless it exited with 0.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Failed waits for the process to end, and reports whether it gave up by
// itself, as opposed to being stopped or killed.
func (p *Process) Failed() bool { return p.Wait() != nil && p.cmd.ProcessState.Exited() }

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // it fails only if the process has ended
	<-p.done
}

// Stop ends the process cleanly, even a paused one. Stopping one that has ended is no error.
func (p *Process) Stop() error {
	if p.Signal(syscall.SIGTERM) != nil {
		<-p.done
		return nil
	}
	_ = p.Signal(syscall.SIGCONT) // it fails only if the process has ended
	select {
	case <-p.done:
		if !p.Failed() {
			return nil // even if it died of a signal: it had no handler yet, or got a second one
		}
		return p.err
	case <-time.After(stopGrace):
		p.Kill()
		return fmt.Errorf("%s ignored SIGTERM for %s, and was killed", p.Node.Name, stopGrace)
	}
}

// describeEnd adds to a failure the last line that the node wrote, which names the cause.
func (p *Process) describeEnd(err error) error {
	if !p.cmd.ProcessState.Exited() {
		return fmt.Errorf("%s: %w", p.Node.Name, err)
	}
	return fmt.Errorf("%s: %w; %s ends with: %s", p.Node.Name, err, p.log, lastLine(p.log))
}

func lastLine(path string) []byte {
	const longest = 1024
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-longest, io.SeekEnd) // a shorter file is read whole
	tail, _ := io.ReadAll(file)
	tail = bytes.TrimSpace(tail)
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}
