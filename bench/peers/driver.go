package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/tools/load"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

const (
	// meshTime lets all join, and gossipsub's heartbeats form its mesh.
	meshTime = 6 * time.Second
	// dials is how many others each gossipsub peer dials, so each knows twice that.
	dials = 6
	// drainTime is how long a system may take to deliver once the load has ended.
	drainTime = 20 * time.Second
)

// process is the driver's end of a child.
type process struct {
	cmd     *exec.Cmd
	orders  chan order // buffered, so that a slow child does not slow the load
	answers *gob.Decoder
	address string
}

func (b *bench) spawn(ctx context.Context, procs int, s settings) (*process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, childArgument)
	cmd.Env = append(os.Environ(), "GOGC=400", "GOMAXPROCS="+strconv.Itoa(procs))
	if !b.lend && s.System != jetStreamLent {
		cmd.Env = append(cmd.Env, libraryOnly)
	}
	cmd.Stderr = new(strings.Builder) // shown if it dies
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := startWithSlack(cmd); err != nil {
		return nil, err
	}
	p := &process{cmd: cmd, orders: make(chan order, 1<<14), answers: gob.NewDecoder(stdout)}
	go func() {
		encoder := gob.NewEncoder(stdin)
		for o := range p.orders {
			_ = encoder.Encode(o) // a dead child shows when it is next asked something
		}
	}()
	started, err := p.ask(order{Start: &s})
	p.address = started.Address
	return p, err
}

// startWithSlack gives a child the timer slack that an echomem node gives itself.
func startWithSlack(cmd *exec.Cmd) error {
	runtime.LockOSThread() // a child inherits the slack of the thread that starts it
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(10*time.Millisecond), 0, 0, 0); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(50*time.Microsecond), 0, 0, 0))
}

func (p *process) ask(o order) (a answer, err error) {
	p.orders <- o
	if err := p.answers.Decode(&a); err != nil {
		_ = p.cmd.Process.Kill() // if it only lost its output
		return a, fmt.Errorf("process %d died: %w\n%s", p.cmd.Process.Pid, errors.Join(err, p.cmd.Wait()), p.cmd.Stderr)
	}
	return a, nil
}

func (p *process) stop() {
	if p != nil {
		close(p.orders)
		_ = p.cmd.Process.Kill()
		_ = p.cmd.Wait()
	}
}

func askAll(all []*process, orderFor func(i int) order) ([]answer, error) {
	answers := make([]answer, len(all))
	var group errgroup.Group
	for i, p := range all {
		group.Go(func() (err error) {
			answers[i], err = p.ask(orderFor(i))
			return err
		})
	}
	return answers, group.Wait()
}

func measureAll(all []*process) ([]answer, error) {
	return askAll(all, func(int) order { return order{Measure: true} })
}

// runOther measures a system other than echomem. Its processes are the nodes
// and then, for JetStream, the broker.
func (b *bench) runOther(ctx context.Context, system, dir string) (r row, err error) {
	all := make([]*process, b.nodes)
	defer func() {
		for _, p := range all {
			p.stop()
		}
	}()
	var server *process
	if hasBroker(system) {
		server, err = b.spawn(ctx, b.brokerProcs, settings{System: broker, Dir: filepath.Join(dir, broker)})
		all = append(all, server)
		if err != nil {
			return r, err
		}
	}
	filled := filepath.Join(dir, "filled")
	if err := b.fillOther(filled, server); err != nil {
		return r, err
	}
	var group errgroup.Group
	for i := range b.nodes {
		group.Go(func() (err error) {
			all[i], err = b.spawn(ctx, b.procs, settings{system, filepath.Join(dir, strconv.Itoa(i)), b.nodes * agentsPerNode, filled})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return row{}, err
	}
	start := time.Now().Add(meshTime)
	if _, err := askAll(all, func(i int) order {
		return order{Join: &joining{b.neighbours(all, i), start.Add(b.load.Warmup)}}
	}); err != nil {
		return row{}, err
	}
	r, sent, err := b.drive(ctx, all, start)
	if err != nil || r.Missing > 0 {
		return r, err
	}
	held := float64(b.preload + sent)
	tables, err := diskBytes(filepath.Join(dir, "0"), "*.sst")
	r.Disk = tables / held
	if err != nil || server == nil {
		return r, err
	}
	stream, err := diskBytes(filepath.Join(dir, broker), "*")
	r.Disk, r.Note = stream/held, fmt.Sprintf("%.0f B in each node's Pebble", tables/held)
	return r, err
}

// neighbours returns the broker, or else the next node and a few random ones.
func (b *bench) neighbours(all []*process, i int) []string {
	if len(all) > b.nodes {
		return []string{all[b.nodes].address}
	}
	rng := rand.New(rand.NewPCG(b.load.Seed, uint64(i)))
	addresses := []string{all[(i+1)%b.nodes].address}
	for range dials - 1 {
		addresses = append(addresses, all[(i+1+rng.IntN(b.nodes-1))%b.nodes].address)
	}
	return addresses
}

// drive sends the traffic, then waits for it to be delivered. CPU and bytes
// run from the end of the warm-up to the end of the traffic, as for echomem.
func (b *bench) drive(ctx context.Context, all []*process, start time.Time) (row, int, error) {
	time.Sleep(time.Until(start))
	resting, err := measureAll(all)
	if err != nil {
		return row{}, 0, err
	}
	var before []answer
	var beforeErr error
	var measuring sync.WaitGroup
	measuring.Go(func() {
		time.Sleep(time.Until(start.Add(b.load.Warmup)))
		before, beforeErr = measureAll(all)
	})
	sent, blockBytes, err := b.send(ctx, all, start)
	measuring.Wait()
	if err != nil {
		return row{}, 0, err
	} else if beforeErr != nil {
		return row{}, 0, beforeErr
	}
	after, err := measureAll(all)
	final := after
	lacking := func(a answer) bool { return a.Held < sent }
	for deadline := time.Now().Add(drainTime); err == nil && slices.ContainsFunc(final[:b.nodes], lacking) && time.Now().Before(deadline); {
		time.Sleep(time.Second)
		final, err = measureAll(all)
	}
	if err != nil {
		return row{}, 0, err
	}

	var r row
	var cpu time.Duration
	var received, delivered float64
	var latency load.Histogram
	for i := range all {
		cpu += after[i].CPU - before[i].CPU
		if i < b.nodes {
			delivered += float64(after[i].Held - before[i].Held)
			received += float64(after[i].Received - before[i].Received)
			latency.Merge(&final[i].Latency)
			r.WorstP99 = max(r.WorstP99, final[i].Latency.Latency().P99)
			r.Missing += sent - final[i].Held
		}
	}
	r.CPU = float64(cpu.Microseconds()) / delivered
	r.Received = received / delivered / (float64(blockBytes) / float64(sent))
	r.Latency = latency.Latency()
	if r.Missing > 0 { // the stores are still being written, and the work is not all done
		r.AllCPU, r.Disk = math.NaN(), math.NaN()
		return r, sent, nil
	}
	closed, err := b.closeAll(all)
	r.AllCPU = float64((totalCPU(closed) - totalCPU(resting)).Microseconds()) / float64(sent*b.nodes)
	return r, sent, err
}

// closeAll closes each store. The nodes end before the broker closes, since they cannot live without it.
func (b *bench) closeAll(all []*process) ([]answer, error) {
	closing := func(int) order { return order{Close: true} }
	nodes, err := askAll(all[:b.nodes], closing)
	for _, p := range all[:b.nodes] {
		_ = p.cmd.Process.Kill() // fails only if it has ended
	}
	server, serverErr := askAll(all[b.nodes:], closing)
	return append(nodes, server...), errors.Join(err, serverErr)
}

func totalCPU(answers []answer) (sum time.Duration) {
	for _, a := range answers {
		sum += a.CPU
	}
	return sum
}

func (b *bench) traffic(seed uint64) (*traffic.Generator, error) {
	nodeOf := make([]int, b.nodes*agentsPerNode)
	for agent := range nodeOf {
		nodeOf[agent] = agent / agentsPerNode
	}
	opts := b.load
	opts.Seed = seed
	return opts.Traffic(nodeOf)
}

// settle returns a claim's block, unsigned, and lets later claims cite it.
func settle(c *traffic.Claim, start time.Time) (claim.Block, error) {
	unsigned, _ := c.Unsigned(start) // every parent is stored
	block, id, err := claim.Seal(unsigned, nil)
	c.Settle(id, traffic.Stored)
	return block, err
}

// send gives each node its agents' records as they fall due.
func (b *bench) send(ctx context.Context, all []*process, start time.Time) (sent, blockBytes int, err error) {
	generator, err := b.traffic(b.load.Seed)
	if err != nil {
		return 0, 0, err
	}
	for ctx.Err() == nil {
		c := generator.Next().Claims[0]
		if c.Due >= b.load.Warmup+b.load.Duration {
			break
		}
		block, err := settle(c, start)
		if err != nil {
			return 0, 0, err
		}
		due := start.Add(c.Due)
		time.Sleep(time.Until(due))
		all[c.Agent/agentsPerNode].orders <- order{Publish: unsignedRecord(due, c.Seq, c.Agent, block.Payload)}
		sent, blockBytes = sent+1, blockBytes+block.Size()
	}
	return sent, blockBytes, ctx.Err()
}
