//go:build linux

// Command ingest times a store's way in, with no network, on the claims of a stopped node: a refill of a
// new store as a pull makes it, a rebuild of that store's index, and live waves with cold caches.
//
//	go run ./bench/ingest -node lab/nodes/n0000 -dir /tmp/scratch
//
// GOMAXPROCS sets the cores. `echomem load --preload` fills a node.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/store"
)

var (
	nodeDir = flag.String("node", "", "the folder of a stopped node that holds the claims")
	dir     = flag.String("dir", "", "a folder for the new store, which is deleted")
	claims  = flag.Int("claims", 1<<31, "the most claims to take")
	batch   = flag.Int("batch", 1450, "claims in each batch of a refill")
	wave    = flag.Int("wave", 150, "claims in each live wave")
	sweep   = flag.Int("sweep", 4, "MiB of other memory to touch between waves, as a busy machine does; its time is not counted")
	steps   = flag.String("steps", "refill,rebuild", "what to time: refill or live, and after that any of rebuild, rest and reads")
	form    = flag.String("form", "packed", "how claims come and are stored: plain, packed, or later, when they come plain and are packed in the background")
	profile = flag.String("profile", "", "write the CPU profile of the last step to this file")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal("ingest: ", err)
	}
}

type bench struct {
	registry   *identity.Registry
	blocks     []claim.Block
	dictionary *pack.Dictionary
	batches    []sent        // of the step in hand
	untimed    time.Duration // CPU that was not the store's
}

func run() (err error) {
	if *nodeDir == "" || *dir == "" {
		return errors.New("-node and -dir are required")
	}
	node.PaceCollector()
	b := new(bench)
	if b.registry, err = identity.Open(disk.OS, filepath.Join(*nodeDir, node.RecordsDir)); err != nil {
		return err
	}
	b.registry.View().MakeTables(sig.TablesBudget)
	if err := b.load(); err != nil {
		return err
	}
	if *dir, err = os.MkdirTemp(*dir, "ingest"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(*dir)) }()
	for step := range strings.SplitSeq(*steps, ",") {
		if err := b.measure(step); err != nil {
			return err
		}
	}
	return nil
}

var errEnough = errors.New("enough claims")

// load keeps the blocks outside the heap, where they do not slow the collector.
func (b *bench) load() error {
	s, err := store.Open(store.Options{Dir: filepath.Join(*nodeDir, node.DataDir), Signers: b.registry})
	if err != nil {
		return err
	}
	room, err := unix.Mmap(-1, 0, 1<<38, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err == nil {
		n := int(s.Stats().Claims)
		b.blocks, room = unsafe.Slice((*claim.Block)(unsafe.Pointer(&room[0])), n)[:0], room[n*int(unsafe.Sizeof(claim.Block{})):]
		err = s.Export(context.Background(), func(_ claim.ID, block claim.Block) error {
			n := copy(room, block.Payload)
			block.Payload, room = room[:n:n], room[n:]
			if b.blocks = append(b.blocks, block); len(b.blocks) == *claims {
				return errEnough
			}
			return nil
		})
	}
	if errors.Is(err, errEnough) {
		err = nil
	}
	return errors.Join(err, s.Close())
}

func (b *bench) measure(step string) error {
	fill, known := map[string]func(*store.Store) error{"refill": b.refill, "live": b.live, "rebuild": (*store.Store).Sync, "rest": rest}[step]
	if step == "reads" {
		return b.reads()
	} else if !known {
		return fmt.Errorf("there is no step %q", step)
	}
	if err := os.RemoveAll(map[string]string{"refill": *dir, "live": *dir, "rebuild": filepath.Join(*dir, "index")}[step]); err != nil {
		return err
	}
	if size := map[string]int{"refill": *batch, "live": *wave}[step]; size > 0 {
		b.send(size)
	}
	if *profile != "" {
		f, err := os.Create(*profile)
		if err == nil {
			err = pprof.StartCPUProfile(f)
		}
		if err != nil {
			return err
		}
	}
	began, cpuBefore := time.Now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	s, err := b.open()
	if err != nil {
		return err
	}
	b.untimed = 0
	err = fill(s)
	took, cpu, held := time.Since(began), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-cpuBefore-b.untimed, s.Stats().Claims
	pprof.StopCPUProfile()
	if err == nil && held != uint64(len(b.blocks)) {
		err = fmt.Errorf("the store holds %d claims of %d", held, len(b.blocks))
	}
	fmt.Printf("%s on %d cores: %d claims, %.0f a second, %.2f µs of CPU and %d bytes of log each\n",
		step, runtime.GOMAXPROCS(0), held, float64(held)/took.Seconds(), 1e6*cpu.Seconds()/float64(held), s.Stats().LogBytes/int64(held))
	return errors.Join(err, s.Close())
}

func (b *bench) refill(s *store.Store) error {
	stream := s.Stream()
	var tickets []*store.Ticket
	rooms := make([][]byte, s.Depth())
	for rest := b.batches; len(rest) > 0 || len(tickets) > 0; tickets = tickets[1:] {
		for ; len(rest) > 0 && len(tickets) < len(rooms); rest = rest[1:] {
			tickets = append(tickets, stream.Submit(b.receive(rest[0], &rooms[len(rest)%len(rooms)])))
		}
		if _, err := tickets[0].Wait(); err != nil {
			return err
		}
	}
	return s.Sync()
}

func (b *bench) live(s *store.Store) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	other := make([]byte, *sweep<<20)
	var room []byte
	for _, wave := range b.batches {
		before := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		b.untimed += cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - before
		if _, err := s.Ingest(b.receive(wave, &room)); err != nil {
			return err
		}
	}
	return s.Sync()
}

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // fails only on bad arguments
	return time.Duration(t.Nano())
}
