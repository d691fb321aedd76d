//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

var explainLimit = flag.Int("explain-limit", 20, "with -serve, the most items in each list of an explanation")

type readKind int

const (
	readClaim readKind = iota
	readSubject
	readExplanation
)

var (
	readKinds = []string{"claim", "subject", "explain"}
	readMix   = []readKind{readClaim, readClaim, readSubject, readClaim, readClaim, readSubject, readClaim, readExplanation, readClaim, readSubject}
)

// read is a call about one claim, its subject or its finding, and what came back while the store grew from one size to another.
type read struct {
	kind            readKind
	claim, from, to int
	took            time.Duration
	err             error

	statement client.Finding // of a claim, with its count
	findings  []client.Finding
	more      bool
	witnesses int
}

func (r *read) refused() bool {
	problem, ok := errors.AsType[*client.Problem](r.err)
	return ok && (problem.Status == http.StatusTooManyRequests || problem.Status == http.StatusServiceUnavailable)
}

// offerReads makes reads at random times, whether or not the last have been answered.
func (s *served) offerReads(ctx context.Context, readers *sync.WaitGroup, began time.Time, rate int) {
	rng := rand.New(rand.NewPCG(s.Seed, uint64(s.held.Load())))
	for i, due := 0, began; rate > 0; i++ {
		if due = due.Add(time.Duration(rng.ExpFloat64() / float64(rate) * 1e9)); due.Sub(began) > *phaseFor {
			return
		}
		time.Sleep(time.Until(due))
		kind, draw, due := readMix[i%len(readMix)], rng.Float64(), due
		readers.Go(func() { s.read(ctx, kind, draw, due) })
	}
}

// read asks about a claim of an age at which claims are cited: mostly young, but a third of them over a million claims old.
func (s *served) read(ctx context.Context, kind readKind, draw float64, due time.Time) {
	r := &read{kind: kind, from: int(s.held.Load())}
	kept := min(r.from, cmp.Or(s.Kept, r.from))
	r.claim = r.from - kept + traffic.Cited(draw, kept)
	subject, verdict := s.Statement(r.claim)
	switch caller := s.callers[r.claim%len(s.callers)]; kind {
	case readClaim:
		var c client.Claim
		if c, r.err = caller.Claim(ctx, s.ledger.id(r.claim).String()); c.Count != nil {
			r.statement = client.Finding{Subject: c.Subject, Verdict: c.Verdict, Count: *c.Count}
		}
	case readSubject:
		var page client.FindingPage
		page, r.err = caller.Findings(ctx, client.FindingQuery{Subject: subject, Limit: pageLimit})
		r.findings, r.more = page.Findings, page.Next != ""
	case readExplanation:
		var e client.Explanation
		e, r.err = caller.ExplainBriefly(ctx, claim.FindingOf(subject, verdict, "").String(), *explainLimit)
		r.statement, r.findings, r.more, r.witnesses = e.Finding, append(e.Rivals, e.Finding), len(e.Rivals) == min(*explainLimit, 100), len(e.Witnesses)
	}
	r.took, r.to = time.Since(due), int(s.sent.Load())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads = append(s.reads, r)
}

// countDiskReads makes reads one at a time on a node that does nothing else.
func (s *served) countDiskReads(ctx context.Context) error {
	rng := rand.New(rand.NewPCG(s.Seed+1, uint64(s.held.Load())))
	for kind, name := range readKinds[:min(*each, 1)*len(readKinds)] {
		counts, total := make([]float64, *each), 0.0
		for i := range counts {
			before, errBefore := s.machine.usage()
			s.read(ctx, readKind(kind), rng.Float64(), time.Now())
			after, errAfter := s.machine.usage()
			if err := errors.Join(errBefore, errAfter); err != nil {
				return err
			}
			counts[i] = after.reads - before.reads
			total += counts[i]
		}
		slices.Sort(counts)
		fmt.Printf("%s: %.1f disk reads, p99 %.0f\n", name, total/float64(*each), counts[*each*99/100])
	}
	return nil
}

// checkReads holds every answer against a plain walk.
func (s *served) checkReads() error {
	s.reads = slices.DeleteFunc(s.reads, (*read).refused)
	var claims []int
	for _, r := range s.reads {
		if r.kind != readClaim {
			claims = append(claims, r.claim)
		}
	}
	histories, findings := s.Histories(claims, int(s.sent.Load())), 0
	for _, r := range s.reads {
		if err := errors.Join(r.err, s.check(r, histories)); err != nil {
			return fmt.Errorf("%s of claim %d: %w", readKinds[r.kind], r.claim, err)
		}
		findings += len(r.findings)
	}
	fmt.Printf("all %d answers, with %d findings, equal a plain walk\n", len(s.reads), findings)
	return nil
}

func (s *served) check(r *read, histories map[string]map[string]traffic.History) error {
	subject, verdict := s.Statement(r.claim)
	switch got := r.statement; {
	case r.kind != readSubject && (got.Subject != subject || got.Verdict != verdict):
		return fmt.Errorf("it says %+v, not %s, %s", got, subject, verdict)
	case r.kind == readClaim && got.Count != s.Count(r.claim):
		return fmt.Errorf("it counts %d, not %d", got.Count, s.Count(r.claim))
	case r.kind == readExplanation && r.witnesses != min(got.Count, *explainLimit):
		return fmt.Errorf("it has %d witnesses for a count of %d", r.witnesses, got.Count)
	case r.kind == readSubject && r.more && len(r.findings) == 0:
		return errors.New("its page is empty")
	}
	listed := map[string]bool{}
	for _, f := range r.findings {
		h, t := histories[subject][f.Verdict], traffic.Tally{Count: f.Count, Cited: f.Cited, Claims: f.Claims}
		right := h.Passed(t, r.from, r.to) || s.mayHaveExpired(h, r) && t.Count <= h.Among(r.to).Count
		if listed[f.Verdict] || f.Subject != subject || f.ID != claim.FindingOf(subject, f.Verdict, "").String() || t.Claims == 0 || !right {
			return fmt.Errorf("it lists %+v, whose numbers were %+v", f, h.Among(r.from))
		}
		listed[f.Verdict] = true
	}
	for verdict, h := range histories[subject] {
		if r.kind != readClaim && !r.more && !listed[verdict] && h.Among(r.from).Claims > 0 && !s.mayHaveExpired(h, r) {
			return fmt.Errorf("it leaves out %s", verdict)
		}
	}
	return nil
}

// mayHaveExpired reports whether a policy may have taken some of a finding's claims before a read ended.
func (s *served) mayHaveExpired(h traffic.History, r *read) bool {
	return *retain != "" && h.Among(r.to-s.Kept).Claims > 0
}
