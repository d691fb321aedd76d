package publish

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// joiner publishes through a gatherer, and holds each group until told its outcome.
type joiner struct {
	gatherer
	sizes    chan int
	outcomes chan error
	results  chan error
}

func newJoiner() *joiner {
	return &joiner{sizes: make(chan int, 8), outcomes: make(chan error), results: make(chan error, 8)}
}

func (j *joiner) start(publications int) {
	for range publications {
		go func() {
			j.results <- j.join(new(Outcome), func(group []*Outcome) error {
				j.sizes <- len(group)
				return <-j.outcomes
			})
		}()
	}
	synctest.Wait()
}

func TestPublicationsThatComeMeanwhileShareAGroupAndItsFate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, began := newJoiner(), time.Now()
		j.start(1)
		equal(t, "the first group", <-j.sizes, 1)
		j.start(1)
		equal(t, "the second, beside it", <-j.sizes, 1)
		j.start(3)
		j.outcomes <- nil
		j.outcomes <- nil
		equal(t, "the third group", <-j.sizes, 3)
		equal(t, "the first result", <-j.results, nil)
		equal(t, "the second result", <-j.results, nil)
		equal(t, "results before their group is done", len(j.results), 0)
		failure := errors.New("the flush failed")
		j.outcomes <- failure
		for range 3 {
			equal(t, "a later result", <-j.results, failure)
		}
		equal(t, "time spent waiting", time.Since(began), 0)
	})
}

func TestAStuckGroupHoldsUpTheNextOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, began := newJoiner(), time.Now()
		j.start(1)
		j.start(1)
		j.start(2)
		if sizes := []int{<-j.sizes, <-j.sizes, <-j.sizes}; !slices.Equal(sizes, []int{1, 1, 2}) || time.Since(began) != longestGather {
			t.Errorf("groups of %v after %v", sizes, time.Since(began))
		}
		close(j.outcomes)
	})
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
