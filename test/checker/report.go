package checker

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Promise is a rule that a history can break.
type Promise string

// The five promises, and the rules that go with them.
const (
	Survives       Promise = "1 acknowledged claims survive, unchanged"
	AncestorsFirst Promise = "2 ancestors first, inherited fields fixed"
	Counts         Promise = "3 counts equal the ancestor walk"
	OrphansWait    Promise = "4 orphans wait or are refused openly"
	Converges      Promise = "5 all nodes agree after a heal"
	CatchesUp      Promise = "a node catches up before it answers"
	Covers         Promise = "an answer covers what it says"
	Falls          Promise = "a watch reports each rise and fall once"
	Keeps          Promise = "expiry takes only what the policy lets go"
	Explains       Promise = "a claim says whether it stands, and why not"
	Interface      Promise = "answers follow the API's rules"
)

// Promises lists them all.
var Promises = []Promise{Survives, AncestorsFirst, Counts, OrphansWait, Converges, CatchesUp, Covers, Falls, Keeps, Explains, Interface}

const maxExamples = 5

// cutShort counts, in Calls, the lists of the audit that failed.
const cutShort = "list cut short"

// Report is the verdict on a history.
type Report struct {
	// Violations counts the breaches of each promise. It is empty if all were kept.
	Violations map[Promise]int
	Examples   map[Promise][]string

	// Calls counts events by operation and outcome, such as "publish stored" or
	// "read 503". It shows whether a run exercised what it was meant to.
	Calls map[string]int
	// Refusals are in order of time.
	Refusals []Refusal `json:"-"`
	// Sent is the distinct requests. At the end, each is held, expired, still pending,
	// lost with the one disk that a 202 had, or was never acknowledged.
	Sent, Held, Expired, StillPending, LostWithDisk int
	HighestCount                                    int
	AgreedAfter                                     time.Duration
	// ApartUntil is the last time that the nodes were seen to differ after they had agreed, counted as AgreedAfter is.
	ApartUntil time.Duration
	// LongestAway is the longest time for which a node was noted as away.
	LongestAway time.Duration
	// Timeline has windows of one length, and Phases one from each fault until the next.
	Timeline, Phases []*Window
	// Periods has one for each that was asked for.
	Periods []*Window `json:",omitempty"`
}

func newReport() *Report {
	return &Report{Violations: map[Promise]int{}, Examples: map[Promise][]string{}, Calls: map[string]int{}}
}

func (r *Report) tally(e *history.Event) {
	key := string(e.Op)
	switch {
	case e.Op == history.Publish && len(e.Claims) == 1:
		key += " " + e.Claims[0].Status
	case e.Code != 0:
		key += " " + strconv.Itoa(e.Code)
	case e.Note != "" && !slices.Contains([]history.Op{history.Fault, history.Slow, history.Away, history.Apart, history.AskedAgain}, e.Op):
		key += " unknown"
	}
	r.Calls[key]++
	if e.Op == history.Away {
		r.LongestAway = max(r.LongestAway, e.End.Sub(e.Start))
	}
	if e.Op == history.Publish && len(e.Claims) == 1 {
		r.Calls[e.Request.Kind+" acknowledged"]++
		if e.Claims[0].Status == httpapi.Pending && e.Claims[0].Copies == 2 {
			r.Calls["pending with two copies"]++
		}
	}
	for _, shown := range e.Claims {
		switch {
		case shown.WithdrawnBy != "":
			r.Calls["withdrawn by "+shown.WithdrawnBy]++
		case shown.Copy:
			r.Calls["copy shown"]++
		case shown.Stands != nil && shown.Kind == httpapi.Derive:
			r.Calls["derivation stands "+strconv.FormatBool(*shown.Stands)]++
		}
	}
	if e.Op != history.Publish && e.Covers != nil && e.Covers.Full() && e.Code != http.StatusServiceUnavailable {
		r.Calls["answer for the whole lab"]++
	}
	if refusal, ok := refusalOf(e); ok {
		r.Refusals = append(r.Refusals, refusal)
	}
}

// String gives the verdict last, where the end of a log shows it.
func (r *Report) String() string {
	var lines, calls []string
	for _, key := range slices.Sorted(maps.Keys(r.Calls)) {
		calls = append(calls, fmt.Sprintf("%s: %d", key, r.Calls[key]))
	}
	lines = append(lines, strings.Join(calls, ", "),
		fmt.Sprintf("%d claims sent, %d held, %d expired, %d still pending, %d 202s lost with their disk; highest count %d; agreed after %v",
			r.Sent, r.Held, r.Expired, r.StillPending, r.LostWithDisk, r.HighestCount, r.AgreedAfter.Round(time.Millisecond)))
	if r.ApartUntil > 0 {
		lines = append(lines, fmt.Sprintf("the nodes then differed again, last after %v", r.ApartUntil.Round(time.Millisecond)))
	}
	if n := r.Calls[string(history.AskedAgain)]; n > 0 {
		lines = append(lines, fmt.Sprintf("%d calls of the audit failed, and were made again", n))
	}
	if n := r.Calls[cutShort]; n > 0 {
		lines = append(lines, fmt.Sprintf("%d of the audit's lists were cut short, so claims that are held may be taken for lost below", n))
	}
	if r.LongestAway > 0 {
		lines = append(lines, fmt.Sprintf("no node was away for over %v", r.LongestAway.Round(time.Millisecond)))
	}
	for _, p := range Promises {
		if r.Violations[p] == 0 {
			lines = append(lines, "kept    "+string(p))
			continue
		}
		lines = append(lines, fmt.Sprintf("BROKEN  %s (%d times)", p, r.Violations[p]))
		for _, example := range r.Examples[p] {
			lines = append(lines, "        "+example)
		}
	}
	return strings.Join(lines, "\n")
}

// Table gives one line for each window.
func Table(windows []*Window) string {
	const row = "%-12v %7v %6v %7v %6v %5v %13v %10v %11v %12v %12v %12v  %v"
	lines := []string{fmt.Sprintf(row, "UTC", "stored", "local", "pending", "failed", "429", "reads refused", "201 p99", "worst node", "counted p50", "counted p99", "worst node", "after")}
	for _, w := range windows {
		clock := time.UnixMicro(int64(w.Start)).UTC().Format("15:04:05.000")
		lines = append(lines, fmt.Sprintf(row, clock, w.Stored, w.Local, w.Pending, w.Failed, w.Overloaded, fmt.Sprint(w.ReadsRefused, " on ", w.NodesRefusing), w.StoredP99, w.WorstStoredP99, w.CountedP50, w.CountedP99, w.WorstNodeP99, w.Fault))
	}
	return strings.Join(lines, "\n")
}
