package api

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/pause"
)

// A dry run may go over the whole store. So it is a job that outlives its call, and that the same call joins if it comes again.

const (
	// longestWait is how long one call waits for its job, within the minute that clients and proxies wait.
	longestWait = 50 * time.Second
	// A job that no call waits for ends after abandonAfter, or after yieldAfter if another needs its place.
	abandonAfter, yieldAfter = time.Minute, 5 * time.Second
	// Of each kind, so many jobs run at once, and one agent may have so many running or waiting.
	runningJobs, jobsEach = 2, 4
	// On one core, a job that has run this long goes on at the pace of a marking.
	paceAfter = 5 * time.Second
)

// job is one dry run. Its context ends if it is abandoned, or the store is closed.
type job struct {
	context.Context
	cancel context.CancelFunc
	widen  func()
	agent  string
	began  time.Time
	// peers is as of before it read the store, and permille is about how much of it is done.
	peers    mesh.Status
	permille atomic.Int64

	// out and err are set when done is closed.
	done chan struct{}
	out  any
	err  error

	// jobs.mu guards the rest. It has been started if it has had a place, and promised if a caller has been told to come back.
	waiting           int
	leftAt            time.Time
	started, promised bool
}

// report takes the share of the work that is done.
func (j *job) report(share float64) {
	j.widen()
	j.permille.Store(max(j.permille.Load(), int64(1000*share)))
}

func (j *job) view() client.View { return viewOf(j.peers) }

// jobs is the dry runs of one kind, by all that their answers depend on but the claims.
type jobs struct {
	places *semaphore.Weighted
	mu     sync.Mutex
	byKey  map[string]*job
}

func newJobs() *jobs {
	return &jobs{places: semaphore.NewWeighted(runningJobs), byKey: map[string]*job{}}
}

// dryRun registers a read that says what a record would do.
func dryRun[I, O any](s *server, record, summary string, work func(*job, *I) (O, error)) {
	all := newJobs()
	r := route{id: "preview-" + record, method: http.MethodGet, path: "/v1/preview/" + record, summary: summary, current: true, deadline: longestWait + readDeadline}
	answer(s, r, func(c *call, in *I) (none O, err error) {
		records := s.Registry.View()
		key := fmt.Sprintf("%#v %q", *in, c.request.URL.Query().Get(freshParameter)) +
			fmt.Sprintln(c.peers.Ready, records.Policy().Issued, records.Withdrawals(), len(records.AllWithheld()))
		out, err := all.await(s, c, key, func(j *job) (any, error) { return work(j, in) })
		if err != nil {
			return none, err
		}
		return asLookup(s, func(*call, *I) (O, error) { return out.(O), nil })(c, in)
	})
}

// await returns the answer of the job with a key, which it starts if there is none, or tells the caller to come back.
func (all *jobs) await(s *server, c *call, key string, work func(*job) (any, error)) (any, error) {
	j, err := all.join(s, c, key, work)
	if err != nil {
		return nil, err
	}
	select {
	case <-j.done:
		all.leave(key, j, func() bool { return false })
		c.cover(j.peers)
		return j.out, j.err
	case <-c.Done():
		all.leave(key, j, func() bool { return j.waiting > 0 || j.promised || time.Since(j.began) > time.Second })
		return nil, c.Err()
	case <-time.After(waitOf(c.request)):
		all.leave(key, j, func() bool {
			j.promised = true
			return true
		})
	}
	permille := j.permille.Load()
	r := refuse(client.ProblemInProgress, "the dry run is about %d%% done, and goes on; make the same call again to wait for it", permille/10)
	r.Progress = float64(permille) / 1000
	return nil, r
}

// waitOf reads a Prefer header, such as "wait=2".
func waitOf(r *http.Request) time.Duration {
	seconds, err := strconv.ParseUint(strings.TrimPrefix(r.Header.Get("Prefer"), "wait="), 10, 16)
	if err != nil {
		return longestWait
	}
	return min(time.Duration(seconds)*time.Second, longestWait)
}

func (all *jobs) join(s *server, c *call, key string, work func(*job) (any, error)) (*job, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	j := all.byKey[key]
	if j == nil {
		if all.of(c.caller()) >= jobsEach {
			all.endIdle(yieldAfter)
		}
		if all.of(c.caller()) >= jobsEach {
			return nil, refuse(client.ProblemOverShare, "this agent has %d such dry runs under way", jobsEach)
		}
		j = &job{widen: s.Widen, agent: c.caller(), began: time.Now(), peers: c.peers, done: make(chan struct{})}
		j.Context, j.cancel = context.WithCancel(context.Background())
		j.started, all.byKey[key] = all.places.TryAcquire(1), j
		go all.run(s, j, j.started, work)
	}
	j.waiting++
	if !j.started {
		all.endIdle(yieldAfter)
	}
	return j, nil
}

// of counts an agent's jobs.
func (all *jobs) of(agent string) (n int) {
	for _, j := range all.byKey {
		if j.agent == agent {
			n++
		}
	}
	return n
}

func (all *jobs) run(s *server, j *job, hasPlace bool, work func(*job) (any, error)) {
	defer close(j.done)
	defer j.cancel()
	go func(ended <-chan struct{}) {
		select {
		case <-s.Store.Failed():
			j.cancel()
		case <-ended:
		}
	}(j.Done())
	if !hasPlace {
		if j.err = all.places.Acquire(j, 1); j.err != nil {
			return
		}
	}
	defer all.places.Release(1)
	all.mu.Lock()
	j.started = true
	all.mu.Unlock()
	began := time.Now()
	j.Context = pause.Paced(j.Context, func() bool { return s.Cores != 1 || time.Since(began) < paceAfter })
	j.out, j.err = work(j)
}

// leave ends one call's wait. Unless the job is still wanted, the next such call starts afresh.
func (all *jobs) leave(key string, j *job, wanted func() bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	j.waiting, j.leftAt = j.waiting-1, time.Now()
	switch {
	case all.byKey[key] != j:
	case !wanted():
		j.cancel()
		delete(all.byKey, key)
	case j.waiting == 0:
		time.AfterFunc(abandonAfter, func() {
			all.mu.Lock()
			defer all.mu.Unlock()
			all.endIdle(abandonAfter)
		})
	}
}

// endIdle ends the jobs that no call has waited for in so long.
func (all *jobs) endIdle(after time.Duration) {
	maps.DeleteFunc(all.byKey, func(_ string, j *job) bool {
		idle := j.waiting == 0 && time.Since(j.leftAt) >= after
		if idle {
			j.cancel()
		}
		return idle
	})
}
