package api

import (
	"bytes"
	"io"
	"runtime"
	"time"

	"tallowreach.example/echomem/internal/api/limit"
)

const (
	// turnBytes is how much of a batch is signed in one turn. A batch of up to smallBatch needs none.
	turnBytes, smallBatch = 1 << 20, 16 << 10
	// slowUpload is how long a batch may keep its place in the lab's window while the node waits for its body.
	slowUpload = 400 * time.Millisecond
	// A batch lets others run after each signingSlice, for a node with one core. A commit or a merge then takes 10 ms, so
	// with much shorter slices batches would all but stop meanwhile.
	signingSlice = 3 * time.Millisecond
)

// A turnReader has a batch signed in its agent's turns, which leave a core to other work: side by side, dozens of
// batches would each take a time slice before every step of a neighbour's publish. It holds no turn while it waits for the body.
type turnReader struct {
	body    *meteredBody
	turns   *limit.Turns
	arrived bytes.Buffer
	ended   bool
	waited  time.Duration

	yieldedAt time.Time
}

func (r *turnReader) Read(p []byte) (int, error) {
	if r.arrived.Len() == 0 && !r.ended {
		if err := r.fill(); err != nil {
			return 0, err
		}
		r.yieldedAt = time.Now()
	} else if r.body.call.turn != nil && time.Since(r.yieldedAt) >= signingSlice {
		runtime.Gosched()
		r.yieldedAt = time.Now()
	}
	return r.arrived.Read(p)
}

func (r *turnReader) fill() error {
	c, began := r.body.call, time.Now()
	if c.turn != nil { // it is too large for one turn
		c.endTurn()
		r.body.pass.Yield()
	}
	stalled := time.AfterFunc(slowUpload-r.waited, r.body.pass.Yield)
	_, err := io.CopyN(&r.arrived, r.body, turnBytes)
	stalled.Stop()
	r.waited, r.ended = r.waited+time.Since(began), err == io.EOF
	if err != nil && !r.ended {
		return err
	}
	if r.arrived.Len() <= smallBatch {
		return nil
	}
	return c.takeTurn(r.turns)
}
