package mesh

import (
	"sync"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// mostMergedBytes of blocks may wait for a link's ingestion, give or take one frame.
const mostMergedBytes = 1 << 20

// intake ingests a link's large frames beside its reader. Waves that come meanwhile merge into one, so a node that
// is late catches up in larger batches, which cost less for each claim.
type intake struct {
	receive func(wire.Message)
	running sync.WaitGroup

	mu sync.Mutex
	// busy is set while a goroutine will look at merged before it ends.
	busy        bool
	merged      *wire.Wave
	mergedBytes int
}

// start receives a message in the background. The intake must be idle.
func (in *intake) start(message wire.Message) {
	in.busy = true
	in.running.Go(func() {
		in.receive(message)
		for wave := in.take(); wave != nil; wave = in.take() {
			in.receive(wave)
		}
	})
}

// wait returns once the intake is idle.
func (in *intake) wait() { in.running.Wait() }

// merge takes a wave if the intake is busy and has room. The latest wave's news of the tree replaces the others'.
func (in *intake) merge(wave *wire.Wave) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.busy || in.mergedBytes >= mostMergedBytes {
		return false
	}
	in.mergedBytes += heldBytes(wave)
	if in.merged != nil {
		wave.Blocks = append(in.merged.Blocks, wave.Blocks...)
	}
	in.merged = wave
	return true
}

func (in *intake) take() *wire.Wave {
	in.mu.Lock()
	defer in.mu.Unlock()
	wave := in.merged
	in.merged, in.mergedBytes, in.busy = nil, 0, wave != nil
	return wave
}

// heldBytes is about the size of the frame that a wave's blocks keep in memory.
func heldBytes(wave *wire.Wave) int {
	n := len(wave.Members.Bits)
	for i := range wave.Blocks {
		n += wave.Blocks[i].Size()
	}
	return n
}
