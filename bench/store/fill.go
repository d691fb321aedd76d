//go:build linux

package main

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// The store runs in a child process, so that the CPU and memory measured are its
// own and it can be killed. Waves of blocks go to its stdin, each as a length and
// then, for each block, a length, the signature and the payload.

// fillReport is what the child measured.
type fillReport struct {
	CPU, Ingesting time.Duration
	PeakPrivate    int64
	Stats          store.Stats
	Keeping        keepReport
}

// fill sends claims to a new child until the store holds upTo, then kills it.
func (a *author) fill(upTo int) (report fillReport, err error) {
	self, err := os.Executable()
	if err != nil {
		return report, err
	}
	child := exec.Command(self, append([]string{"-child"}, os.Args[1:]...)...)
	child.Env, child.Stderr = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(*cores)), os.Stderr
	stdin, inErr := child.StdinPipe()
	stdout, outErr := child.StdoutPipe()
	if err := errors.Join(inErr, outErr, child.Start()); err != nil {
		return report, err
	}
	if err = a.sendWaves(stdin, upTo); err == nil {
		err = json.NewDecoder(stdout).Decode(&report)
	}
	_, _ = child.Process.Kill(), child.Wait() // being killed is how it ends
	if err == nil {
		a.ledger.setClaims(upTo)
	}
	return report, err
}

// sendWaves ends with an empty wave.
func (a *author) sendWaves(out io.Writer, upTo int) error {
	for first, end := a.ledger.claims(), 0; ; first = end {
		end = min(upTo, first/traffic.WaveSize*traffic.WaveSize+traffic.WaveSize)
		wave, err := a.wave(first, end)
		if err != nil {
			return err
		}
		if _, err := out.Write(wave); err != nil || first == end {
			return err
		}
	}
}

func (a *author) wave(first, end int) ([]byte, error) {
	var lanes [traffic.WaveSize / traffic.LaneSize][]byte
	var group errgroup.Group
	for i := range lanes {
		start := first/traffic.WaveSize*traffic.WaveSize + i*traffic.LaneSize
		group.Go(func() error {
			for n := max(first, start); n < min(end, start+traffic.LaneSize); n++ {
				block, err := a.block(n)
				if err != nil {
					return err
				}
				lanes[i] = binary.LittleEndian.AppendUint32(lanes[i], uint32(len(block.Payload)))
				lanes[i] = append(append(lanes[i], block.Signature[:]...), block.Payload...)
			}
			return nil
		})
	}
	err := group.Wait()
	wave := make([]byte, 4)
	for _, lane := range lanes {
		wave = append(wave, lane...)
	}
	binary.LittleEndian.PutUint32(wave, uint32(len(wave)-4))
	return wave, err
}

// waveReader uses its memory again for each wave, as a link does.
type waveReader struct {
	in     io.Reader
	bytes  []byte
	blocks []claim.Block
}

func (r *waveReader) next() ([]claim.Block, error) {
	var size uint32
	if err := binary.Read(r.in, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	r.bytes = slices.Grow(r.bytes[:0], int(size))[:size]
	wave, blocks := r.bytes, r.blocks[:0]
	if _, err := io.ReadFull(r.in, wave); err != nil {
		return nil, err
	}
	const header = 4 + len(sig.Signature{})
	for len(wave) > 0 {
		end := header + int(binary.LittleEndian.Uint32(wave))
		blocks = append(blocks, claim.Block{Signature: sig.Signature(wave[4:]), Payload: wave[header:end:end]})
		wave = wave[end:]
	}
	r.blocks = blocks
	return blocks, nil
}

// runChild ingests what it is sent, reports, and waits to be killed.
func runChild(l *lab) error {
	node.PaceCollector()
	s, err := l.openStore(disk.OS)
	if err != nil {
		return err
	}
	if *profile != "" {
		f, err := os.Create(*profile)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(f); err != nil {
			return err
		}
	}
	report, err := ingestWaves(s, bufio.NewReader(os.Stdin))
	pprof.StopCPUProfile()
	if err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func ingestWaves(s *store.Store, in io.Reader) (report fillReport, err error) {
	runtime.LockOSThread() // so that what is not the store's can be timed
	other, err := unix.Mmap(-1, 0, *sweep<<20+1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANON)
	if err != nil {
		return report, err
	}
	waves, cpuBefore, threadBefore := waveReader{in: in}, cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
	var threadInStore time.Duration
	keeper := newKeeper(s)
	for {
		blocks, err := waves.next()
		if err != nil {
			return report, err
		}
		if len(blocks) == 0 {
			break
		}
		thread := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		if blocks, err = keeper.pace(blocks); err != nil {
			return report, err
		}
		threadInStore += cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - thread
		for blocks := range slices.Chunk(blocks, *batch) {
			for i := 0; i < len(other); i += 64 {
				other[i]++
			}
			began, thread := time.Now(), cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
			if err := ingest(s, blocks); err != nil {
				return report, err
			}
			report.Ingesting += time.Since(began)
			threadInStore += cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - thread
		}
		private, err := privateMemory()
		if err != nil {
			return report, err
		}
		report.PeakPrivate = max(report.PeakPrivate, private)
	}
	notTheStores := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - threadBefore - threadInStore
	report.Keeping, err = keeper.finish()
	report.PeakPrivate, err = max(report.PeakPrivate, report.Keeping.MostPrivate), errors.Join(err, s.Sync())
	report.CPU, report.Stats = cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-cpuBefore-notTheStores, s.Stats()
	return report, err
}

// ingest requires that every block is accepted, now or by an interrupted run.
func ingest(s *store.Store, blocks []claim.Block) error {
	results, err := s.Ingest(blocks, store.IngestOptions{SignedHere: *trusted})
	for _, r := range results {
		if r.Status != store.Accepted && r.Status != store.Duplicate {
			return fmt.Errorf("%v was not accepted: missing %v, error %v", r.ID, r.Missing, r.Err)
		}
	}
	return err
}

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // fails only on bad arguments
	return time.Duration(t.Nano())
}

// privateMemory returns the resident bytes that no file backs.
func privateMemory() (int64, error) {
	statm, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0, err
	}
	var size, resident, shared int64
	_, err = fmt.Sscan(string(statm), &size, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize()), err
}
