package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/client"
)

// slowJobs is dry runs that get half way, and then wait to be let go.
type slowJobs struct {
	*jobs
	n       *testNode
	begun   chan *job
	finish  chan struct{}
	started atomic.Int64
}

func newSlowJobs(t *testing.T) *slowJobs {
	return &slowJobs{jobs: newJobs(), n: newTestNode(t), begun: make(chan *job, 16), finish: make(chan struct{})}
}

func (s *slowJobs) ask(key, prefer string) (any, error) {
	request := httptest.NewRequestWithContext(s.n.t.Context(), http.MethodGet, "/", nil)
	request.Header.Set("Prefer", prefer)
	return s.await(s.n.server, newCall(httptest.NewRecorder(), request), key, func(j *job) (any, error) {
		number := s.started.Add(1)
		j.report(0.5)
		s.begun <- j
		select {
		case <-s.finish:
			return number, nil
		case <-j.Done():
			return nil, j.Err()
		}
	})
}

func TestADryRunOutlivesItsCallAndTheSameCallJoinsIt(t *testing.T) {
	s := newSlowJobs(t)
	_, _ = s.ask("a", "wait=0")
	<-s.begun
	_, err := s.ask("a", "wait=0")
	equal(t, "meanwhile", fmt.Sprintln(refusalOf(err).Type, refusalOf(err).Progress), fmt.Sprintln(client.ProblemInProgress, 0.5))
	close(s.finish)
	equal(t, "the job that answers", must(s.ask("a", "")), any(int64(1)))
	equal(t, "once that answer has been given", must(s.ask("a", "")), any(int64(2)))
}

func TestDryRunsAreBoundedAndEndWhenNobodyWaits(t *testing.T) {
	s := newSlowJobs(t)
	for i := range jobsEach + 1 {
		_, err := s.ask(fmt.Sprint(i), "wait=0")
		equal(t, "over the share", refusalOf(err).Type == client.ProblemOverShare, i == jobsEach)
	}
	abandoned := <-s.begun
	<-s.begun
	equal(t, "running at once", s.started.Load(), runningJobs)
	s.mu.Lock()
	for _, j := range s.byKey {
		j.leftAt = j.leftAt.Add(-yieldAfter)
	}
	s.mu.Unlock()
	_, err := s.ask("another", "wait=0")
	equal(t, "once those are left", refusalOf(err).Type, client.ProblemInProgress)
	<-abandoned.done
	equal(t, "how one of them ended", abandoned.err, context.Canceled)

	equal(t, "closing", s.n.server.Store.Close(), nil)
	_, err = s.ask("another", "")
	equal(t, "once the store is closed", err, context.Canceled)
}
