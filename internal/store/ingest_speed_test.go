package store

import (
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/load/traffic"
)

func processCPU() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only on bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// packed returns copies of blocks that lie end to end, as in a frame.
func packed(blocks []claim.Block, buffer *[]byte) []claim.Block {
	*buffer, blocks = (*buffer)[:0], slices.Clone(blocks)
	for _, block := range blocks {
		*buffer = append(*buffer, block.Payload...)
	}
	rest := *buffer
	for i := range blocks {
		n := len(blocks[i].Payload)
		blocks[i].Payload, rest = rest[:n:n], rest[n:]
	}
	return blocks
}

// BenchmarkCatchUp feeds a store as a pull does: frames of about 1 MiB, checked four ahead.
func BenchmarkCatchUp(b *testing.B) {
	const claims, frame, ahead = 600_000, 1450, 4
	blocks := packed(dayOf(b, traffic.Mixed, claims, 0, 0).blocks, new([]byte))
	d, frames := dayOf(b, traffic.Mixed, claims, 0, 0), slices.Collect(slices.Chunk(blocks, frame))
	var cpu, wall time.Duration
	for b.Loop() {
		s := open(b, Options{Dir: b.TempDir(), Signers: d.world})
		runtime.GC()
		cpuBefore, began := processCPU(), time.Now()
		var checked []*Checked
		for i, blocks := range frames {
			for len(checked) < min(i+min(ahead, runtime.GOMAXPROCS(0)), len(frames)) {
				checked = append(checked, s.Check(frames[len(checked)]))
			}
			_, err := s.Ingest(blocks, IngestOptions{Checked: checked[i]})
			must(b, err)
			checked[i] = nil
		}
		cpu, wall = cpu+processCPU()-cpuBefore, wall+time.Since(began)
		must(b, s.Close())
	}
	b.ReportMetric(float64(cpu)/float64(b.N*claims), "cpu-ns/claim")
	b.ReportMetric(float64(wall)/float64(b.N*claims), "wall-ns/claim")
}
