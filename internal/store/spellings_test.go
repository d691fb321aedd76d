package store

import (
	"context"
	"errors"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// lapsing is a context whose deadline passes once it has been looked at so many times.
type lapsing struct {
	context.Context
	looks int
}

func (c *lapsing) Err() error {
	c.looks--
	if c.looks < 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestTheSearchForOtherLetterCasesEndsAtItsDeadline(t *testing.T) {
	w := newWorld(t, 1, 1)
	s := w.open(disktest.New())
	for _, start := range []string{"ab", "Ab", "aB", "AB"} {
		w.observe(0, start+strings.Repeat("s", 1000))
	}
	ingest(t, s, w.claims...)
	if _, err := s.ExplainClaim(&lapsing{t.Context(), 100}, w.claims[0].id, 10); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want the deadline's error", err)
	}
}
