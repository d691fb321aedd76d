//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

var (
	readRates = flag.String("serve", "", "at the end, run a node on a small machine, with so many reads a second in each phase; the first phase only warms it")
	phaseFor  = flag.Duration("phase", 30*time.Second, "with -serve or -leaf, how long each phase lasts")
	waveEvery = flag.Duration("wave", 100*time.Millisecond, "with -serve or -leaf, the time between waves of claims")
	kills     = flag.Int("kills", 0, "with -serve, kill the node after its phases, empty the cache and start again, so many times")
	each      = flag.Int("each", 0, "with -serve, end with so many reads of each kind, one at a time, and count their disk reads")
)

// servedRoom is how many claims the ledger must have room for beyond the last stage.
func servedRoom() int {
	if *readRates == "" && *leafRate == 0 {
		return 0
	}
	return 10_000_000
}

// served is a running node, which is sent the archive's next claims in waves.
type served struct {
	*author
	machine machine
	callers []*client.Client
	// The node holds at least the first held claims, and none from sent on.
	held, sent atomic.Int64

	mu    sync.Mutex
	reads []*read
}

// runServed goes on from the claims that the node holds, so labs that share a ledger can each run with their own program.
func runServed(l *lab, a *author) (err error) {
	ctx, n := context.Background(), l.Nodes[0]
	s := &served{author: a}
	transport := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}
	for agent := range min(len(n.Agents), 8) {
		s.callers = append(s.callers, n.Client(agent, client.RetryFor(0), client.HTTPClient(transport)))
	}
	// The first run is for any rebuild of the index, with no limits.
	if err := l.serve(ctx, nil, false, func() error {
		status, err := s.callers[0].Status(ctx)
		if status.Horizon != nil { // it holds fewer than it has taken
			status.Claims = uint64(a.ledger.claims())
		}
		s.held.Store(int64(status.Claims))
		s.sent.Store(int64(status.Claims))
		return err
	}); err != nil {
		return err
	}
	s.machine, err = newMachine(l.dataDir())
	defer func() { err = errors.Join(err, s.machine.remove()) }()
	for run := 0; run <= *kills && err == nil; run++ {
		if err = l.dropCache(); err == nil {
			err = l.serve(ctx, s.machine, run < *kills, func() error { return s.runPhases(ctx, l, run == 0) })
		}
	}
	if err != nil {
		return err
	}
	return s.checkReads()
}

// serve calls fn while the lab's node runs, on a machine unless that is nil. Then it stops or kills the node.
func (l *lab) serve(ctx context.Context, m machine, kill bool, fn func() error) (err error) {
	launch := cluster.Launch{Binary: *program}
	if m != nil {
		launch.Env = []string{"GOMAXPROCS=" + strconv.Itoa(*nodeCores)}
	}
	began := time.Now()
	p, err := l.Start(l.Nodes[0], launch)
	if err != nil {
		return err
	}
	defer func() {
		if kill {
			p.Kill()
		} else {
			err = errors.Join(err, p.Stop())
		}
	}()
	if err := errors.Join(m.take(p.PID()), cluster.WaitReady(ctx, p)); err != nil {
		return err
	}
	if m != nil {
		used, _ := m.usage() // each phase reports any error
		fmt.Printf("ready after %.1f s; %.0f disk reads so far\n", time.Since(began).Seconds(), used.reads)
	}
	return fn()
}

func (s *served) runPhases(ctx context.Context, l *lab, first bool) (err error) {
	fmt.Printf("%d claims in %d MiB, with %d cores and %d IOPS; times are p50/p99/max in ms\n", s.held.Load(), *memoryMiB, *nodeCores, *iops)
	rate := 0
	for field := range strings.SplitSeq(*readRates, ",") {
		if rate, err = strconv.Atoi(field); err == nil {
			err = s.runPhase(ctx, rate)
		}
		if err != nil {
			return err
		}
	}
	if first && *retain != "" {
		if err := s.runCuts(ctx, l, rate); err != nil {
			return err
		}
	}
	return s.countDiskReads(ctx)
}

// wave is some claims as the import call takes them.
type wave struct {
	lines []byte
	end   int
}

// signWaves signs a phase's claims, which come a gap apart.
func (s *served) signWaves(gap time.Duration) (waves []wave, err error) {
	first := int(s.held.Load())
	for n, due := first, *waveEvery; due <= *phaseFor; due += *waveEvery {
		var lines bytes.Buffer
		for ; n < first+int(due/gap); n++ {
			block, err := s.block(n)
			if err = errors.Join(err, json.NewEncoder(&lines).Encode(client.Block{Payload: block.Payload, Signature: block.Signature[:]})); err != nil {
				return nil, err
			}
		}
		waves = append(waves, wave{lines.Bytes(), n})
	}
	return waves, nil
}

// runPhase times everything from when it was due, so a node that falls behind is charged for its queue.
func (s *served) runPhase(ctx context.Context, rate int) error {
	waves, err := s.signWaves(traffic.ClaimGap)
	before, usageErr := s.machine.usage()
	if err = errors.Join(err, usageErr); err != nil {
		return err
	}
	began, first, firstRead := time.Now(), s.held.Load(), len(s.reads)
	var readers sync.WaitGroup
	readers.Go(func() { s.offerReads(ctx, &readers, began, rate) })
	lags, err := s.sendWavesFrom(ctx, began, waves, time.Second)
	took := time.Since(began).Seconds()
	readers.Wait()
	after, usageErr := s.machine.usage()
	line := fmt.Sprintf("%4d reads/s: %.0f claims/s, wave %s", rate, float64(s.held.Load()-first)/took, spread(lags))
	for kind, name := range readKinds {
		var times []time.Duration
		refused := 0
		for _, r := range s.reads[firstRead:] {
			if r.kind == readKind(kind) && r.refused() {
				refused++
			} else if r.kind == readKind(kind) {
				times = append(times, r.took)
			}
		}
		line += fmt.Sprintf(", %s %s", name, spread(times))
		if refused > 0 {
			line += fmt.Sprintf(" (%.1f%% refused)", 100*float64(refused)/float64(refused+len(times)))
		}
	}
	fmt.Printf("%s; disk %.0f reads/s of %.0f KiB, %.0f writes/s; %.0f MiB private\n", line, (after.reads-before.reads)/took,
		(after.readBytes-before.readBytes)/(after.reads-before.reads)/1024, (after.writes-before.writes)/took, after.private/(1<<20))
	return errors.Join(err, usageErr)
}

// sendWavesFrom sends all the waves that are due in one call, as a link would, and gives up on those that the phase and a grace leave no time for.
func (s *served) sendWavesFrom(ctx context.Context, began time.Time, waves []wave, grace time.Duration) (lags []time.Duration, err error) {
	const mostAtOnce = 10
	due := func(i int) time.Time { return began.Add(time.Duration(i+1) * *waveEvery) }
	for len(lags) < len(waves) && time.Since(began) < *phaseFor+grace {
		time.Sleep(time.Until(due(len(lags))))
		var lines []byte
		end := len(lags)
		for ; end < min(len(waves), len(lags)+mostAtOnce) && !due(end).After(time.Now()); end++ {
			lines = append(lines, waves[end].lines...)
		}
		s.sent.Store(int64(waves[end-1].end))
		results, err := s.callers[0].ImportPiece(ctx, lines)
		if err != nil {
			return nil, err
		} else if i := slices.IndexFunc(results, func(r client.ImportResult) bool { return r.Status != client.Accepted }); i >= 0 {
			return nil, fmt.Errorf("a claim was not accepted: %+v", results[i])
		}
		if *retain != "" {
			s.ledger.setClaims(waves[end-1].end)
		}
		for s.held.Store(s.sent.Load()); len(lags) < end; {
			lags = append(lags, time.Since(due(len(lags))))
		}
	}
	return lags, nil
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "-"
	}
	slices.Sort(times)
	at := func(share int) float64 { return 1000 * times[(len(times)-1)*share/100].Seconds() }
	return fmt.Sprintf("%.1f/%.1f/%.0f", at(50), at(99), at(100))
}
