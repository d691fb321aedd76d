package artifacts

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// silenceLimit is less than a client waits for its node, so that it learns why.
	silenceLimit = 40 * time.Second
	// mostStuck bounds the calls that are left waiting on a share, each of which holds a thread and perhaps a file.
	mostStuck = 4
)

var errSilent = fmt.Errorf("it has been silent for %v or more", silenceLimit)

// A watch gives up on calls that fall silent, even those that cannot be interrupted, as on a hard NFS mount.
type watch struct {
	mu sync.Mutex
	// stuck has the file of each silent call that has still not returned.
	stuck []Hash
}

// await runs call, until it has neither returned nor called moved for silenceLimit, or ctx ends. It may then still be running.
func (w *watch) await(ctx context.Context, file Hash, call func(moved func()) error) error {
	if err := ctx.Err(); err != nil {
		return err
	} else if w.hangs(file) {
		return errSilent
	}
	silence := time.NewTimer(silenceLimit)
	returned, result := make(chan error, 1), make(chan error, 1)
	go func() { returned <- call(func() { silence.Reset(silenceLimit) }) }()
	go func() { // apart, so that a call counts as stuck even if its caller has left
		defer silence.Stop()
		select {
		case err := <-returned:
			result <- err
		case <-silence.C:
			release := w.stick(file)
			result <- errSilent
			<-returned
			release()
		}
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *watch) hangs(file Hash) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.stuck) >= mostStuck || slices.Contains(w.stuck, file)
}

func (w *watch) stick(file Hash) (release func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stuck = append(w.stuck, file)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		i := slices.Index(w.stuck, file)
		w.stuck = slices.Delete(w.stuck, i, i+1)
	}
}
