// Package checker holds a recorded history against the five promises and the
// API's rules. It knows nothing of how the product works: its oracle is a plain
// ancestor walk over the requests that the clients sent.
package checker

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/test/history"
)

// Options says what the history itself cannot.
type Options struct {
	// Ephemeral names the nodes that are no part of the roster which they report, and so may cover none of it.
	Ephemeral []string
	// AgreeWithin is how long the nodes may take to agree once faults and load have ended.
	AgreeWithin time.Duration
	// ClockError is how far a node's clock may be from the recorder's, apart from a recorded skew.
	ClockError time.Duration
	// Others allows claims that this history did not send.
	Others bool
	// Untimed has the nodes that are checked but left out of the delays, with their claims and all that descend from those.
	Untimed map[string]bool
	// Window is the grain of the timeline, 10 s by default. Each fault starts a new one.
	Window time.Duration
	// Periods are further stretches whose delays the report is to sum up.
	Periods []Period
}

type checker struct {
	*model
	Options
	findingByID sync.Map // the ShortID of a finding to *finding
	answers     sync.Map // an epoch to its first answer

	mu      sync.Mutex // guards the rest
	report  *Report
	streams map[int]*stream
	watches map[int][]*history.Event // by stream
	empty   map[place][]history.Time
	timings timings
}

// Check reads the history twice: once to learn what was sent, and once to judge
// every answer. An error means that it could not be read, and says nothing of the lab.
func Check(events history.Source, options Options) (*Report, error) {
	k := &checker{model: newModel(), Options: options, report: newReport(), streams: map[int]*stream{}, watches: map[int][]*history.Event{}, empty: map[place][]history.Time{}}
	err := events(func(e *history.Event) {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.learn(e)
		k.report.tally(e)
	})
	if err != nil {
		return nil, err
	}
	k.learnAudit()
	k.link(k.ClockError)
	k.walkAll()
	k.learnWholes()
	k.learnUntimed()
	k.layWindows()
	if err := events(k.judge); err != nil {
		return nil, err
	}
	k.judgeStreams()
	k.judgeWatches()
	k.judgeAudit()
	k.judgeStalls()
	k.summarise()
	return k.report, nil
}

func (k *checker) judge(e *history.Event) {
	if e.Final && e.Attempt != k.attempt {
		return
	}
	v := k.viewOf(e)
	k.judgePassed(e)
	switch e.Op {
	case history.Publish:
		k.judgePublish(v)
	case history.Repeat:
		k.judgeRepeated(v)
	case history.Read:
		k.judgeRead(v)
	case history.Voided:
		if e.Note != "" {
			k.fail(Interface, e, "no node took the void of %s: %s", e.Agent, e.Note)
		}
	case history.Followed:
		k.noteEmpty(e)
		k.judgeFeed(e)
	case history.Watched:
		k.noteEmpty(e)
		k.learnWatch(e)
	case history.Subject, history.Finding, history.Roots, history.Compare, history.Sample,
		history.AllClaims, history.AllFindings, history.AllOpen, history.AllJoined, history.AllPending, history.AllBlocks:
		if !v.subjectMayHaveGone() && k.judgeCode(v, http.StatusOK) {
			k.judgeAnswer(v)
		}
	}
}

// subjectMayHaveGone reports whether a call was refused for a claim or finding that the node had just shown, and can have collected since.
func (v view) subjectMayHaveGone() bool {
	switch {
	case v.Final:
		return false
	case v.Op == history.Finding && v.Code == http.StatusNotFound:
		return v.mayHaveExpired(v.byID[v.Other])
	case (v.Op == history.Roots || v.Op == history.Compare) && v.Code == http.StatusGone:
		return v.mayHaveExpired(v.byID[v.ID]) || v.Other != "" && v.mayHaveExpired(v.byID[v.Other])
	}
	return false
}

func (k *checker) judgeAnswer(v view) {
	switch v.Op {
	case history.Subject:
		k.judgeSubject(v)
	case history.Finding, history.AllFindings, history.AllOpen, history.AllJoined:
		for _, shown := range v.Findings {
			k.judgeFinding(v, shown)
		}
	case history.Roots:
		k.judgeRoots(v)
	case history.Compare:
		k.judgeComparison(v)
	case history.AllBlocks:
		k.judgeBlocks(v)
	default:
		for _, shown := range v.Claims {
			k.judgeClaim(v, k.sentAs(v, shown), shown)
		}
	}
}

// judgeCode reports whether the call has one of the wanted codes. Before the
// audit, a node may also be silent or refuse openly.
func (k *checker) judgeCode(v view, wanted ...int) bool {
	switch {
	case slices.Contains(wanted, v.Code):
		return true
	case v.Final:
		k.fail(Converges, v.Event, "no answer after the nodes agreed: %d %s", v.Code, v.Note)
		if !v.Op.IsCall() {
			k.count(cutShort)
		}
	case v.Code == 0, v.Code == http.StatusTooManyRequests, v.Code == http.StatusServiceUnavailable:
	case v.Code == http.StatusForbidden && !v.mustCount(v.Agent):
	default:
		k.fail(Interface, v.Event, "unexpected %d %s", v.Code, v.Note)
	}
	return false
}

// count notes that the run met a case that a test may ask for.
func (k *checker) count(what string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.report.Calls[what]++
}

// fail notes a violation. e is the call that showed it, if one did.
func (k *checker) fail(p Promise, e *history.Event, format string, args ...any) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.report.Violations[p]++
	if k.report.Violations[p] > maxExamples {
		return
	}
	example := fmt.Sprintf(format, args...)
	if e != nil {
		example = fmt.Sprintf("%s on %s at %v: %s", e.Op, e.Node, e.Start, example)
		if e.Covers != nil {
			example += fmt.Sprintf(" (connected %d/%d, synced at %v)", e.Covers.Connected, e.Covers.Roster, history.Time(e.Covers.SyncedAt))
		}
		if via := viaOf(e); via != "" {
			example += " via " + via
		}
	}
	k.report.Examples[p] = append(k.report.Examples[p], example)
}
