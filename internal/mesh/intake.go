package mesh

import (
	"sync"

	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// mostMergedBytes of blocks may wait for a link's ingestion, give or take one frame.
	mostMergedBytes = 1 << 20
	// mostWaiting frames of a pull may wait, so that the next are checked while one is accepted.
	mostWaiting = 2
)

// intake receives a link's large frames beside its reader, in order. Waves that come meanwhile merge into one, so a
// node that is late catches up in larger batches, which cost less for each claim.
type intake struct {
	receive func(wire.Message)
	running sync.WaitGroup

	mu    sync.Mutex
	taken sync.Cond // signalled when waiting shrinks
	// busy is set while a goroutine will look at waiting before it ends.
	busy        bool
	waiting     []wire.Message
	mergedBytes int
}

func newIntake(receive func(wire.Message)) *intake {
	in := &intake{receive: receive}
	in.taken.L = &in.mu
	return in
}

// start receives a message in the background, after any earlier ones. It waits for room.
func (in *intake) start(message wire.Message) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for len(in.waiting) >= mostWaiting {
		in.taken.Wait()
	}
	if in.busy {
		in.waiting = append(in.waiting, message)
		return
	}
	in.busy = true
	in.running.Go(func() {
		for ; message != nil; message = in.take() {
			in.receive(message)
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
	bytes := len(wave.Members.Bits) + wire.BytesOf(wave.Blocks) // about the frame that the blocks keep in memory
	if len(in.waiting) > 0 {
		earlier, isWave := in.waiting[0].(*wire.Wave)
		if !isWave || len(in.waiting) > 1 {
			return false
		}
		wave.Blocks = append(earlier.Blocks, wave.Blocks...)
	}
	in.waiting, in.mergedBytes = []wire.Message{wave}, in.mergedBytes+bytes
	return true
}

func (in *intake) take() (next wire.Message) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.busy = len(in.waiting) > 0; in.busy {
		next, in.waiting[0], in.waiting = in.waiting[0], nil, in.waiting[1:]
	}
	in.mergedBytes = 0
	in.taken.Signal()
	return next
}
