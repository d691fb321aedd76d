//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

const pageLimit = 100

// probe times a store's reads and checks their answers.
type probe struct {
	*author
	lab     *lab
	store   *store.Store
	queries *query.Queries
	want    *traffic.Sample
}

// runProbes restarts the killed store with a cold cache, and reads it.
func runProbes(l *lab, a *author) (err error) {
	p := &probe{author: a, lab: l, want: a.Sample(a.ledger.claims(), *samples)}
	if err := l.dropCache(); err != nil {
		return err
	}
	began := time.Now()
	if p.store, err = l.openStore(disk.OS); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.store.Close()) }()
	p.queries = query.New(p.store)
	fmt.Printf("  %-22s cold %.2f s\n", "restart after kill", time.Since(began).Seconds())

	return errors.Join(
		p.time("count of a claim", len(p.want.Claims), p.count),
		p.time("subject's first page", len(p.want.Subjects), p.firstPage),
		p.timeMinCount(2), p.timeMinCount(5), p.timeMinCount(20),
		p.timeSearches(), p.checkFindings(),
	)
}

// time makes n calls with a cold cache, and then again, and prints the medians.
func (p *probe) time(name string, n int, call func(i int) error) error {
	if err := p.lab.dropCache(); err != nil {
		return err
	}
	line := fmt.Sprintf("  %-22s", name)
	for _, cache := range []string{"cold", "warm"} {
		times := make([]time.Duration, n)
		for i := range times {
			began := time.Now()
			if err := call(i); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			times[i] = time.Since(began)
		}
		slices.Sort(times)
		line += fmt.Sprintf(" %s %7.3f ms", cache, 1000*times[n/2].Seconds())
		if n > 1 {
			line += fmt.Sprintf(" (p99 %.3f)", 1000*times[n*99/100].Seconds())
		}
	}
	fmt.Println(line)
	return nil
}

func (p *probe) count(i int) error {
	got, err := p.queries.Claim(*p.ledger.id(p.want.Claims[i]))
	if err == nil && got.Count != p.want.Counts[i] {
		return fmt.Errorf("%v counts %d, not %d", got.ID, got.Count, p.want.Counts[i])
	}
	return err
}

func (p *probe) firstPage(i int) error {
	subject := p.want.Subjects[i]
	page, _, err := p.queries.Findings(context.Background(), query.FindingQuery{Subject: subject, Limit: pageLimit})
	if want := min(pageLimit, len(p.want.Findings[subject])); err == nil && len(page) != want {
		return fmt.Errorf("%s has %d findings on its first page, not %d", subject, len(page), want)
	}
	return err
}

// timeMinCount says how long the page is too, since a small store may not fill it.
func (p *probe) timeMinCount(least int) error {
	var page []query.Finding
	err := p.time(fmt.Sprint("min_count=", least), 1, func(int) (err error) {
		page, _, err = p.queries.Findings(context.Background(), query.FindingQuery{MinCount: least, Limit: pageLimit})
		return err
	})
	if slices.ContainsFunc(page, func(f query.Finding) bool { return f.Count < least }) {
		return fmt.Errorf("a finding counts less than %d", least)
	}
	if err == nil && len(page) < pageLimit {
		fmt.Printf("    (only %d findings)\n", len(page))
	}
	return err
}

// checkFindings compares every finding of the sampled subjects with the oracle,
// and requires that a list by min_count leaves none of them out.
func (p *probe) checkFindings() error {
	const least = 10
	listed, err := p.allFindings(query.FindingQuery{MinCount: least})
	if err != nil {
		return err
	}
	checked := 0
	for subject, want := range p.want.Findings {
		got, err := p.allFindings(query.FindingQuery{Subject: subject})
		if err != nil {
			return err
		}
		if !maps.Equal(got[subject], want) {
			return fmt.Errorf("%s has findings %v, not %v", subject, got[subject], want)
		}
		for verdict, t := range want {
			if (t.Count >= least) != (listed[subject][verdict] == t) {
				return fmt.Errorf("%s, %s counts %d, but min_count=%d gives %v", subject, verdict, t.Count, least, listed[subject][verdict])
			}
		}
		checked += len(want)
	}
	fmt.Printf("  %d counts and %d findings equal a plain walk\n", len(p.want.Claims), checked)
	return nil
}

func (p *probe) allFindings(q query.FindingQuery) (map[string]map[string]traffic.Tally, error) {
	all := map[string]map[string]traffic.Tally{}
	for {
		page, next, err := p.queries.Findings(context.Background(), q)
		for _, f := range page {
			if all[f.Subject] == nil {
				all[f.Subject] = map[string]traffic.Tally{}
			}
			all[f.Subject][f.Verdict] = traffic.Tally{Count: f.Count, Cited: f.Cited, Claims: f.Claims}
		}
		q.After = next
		if next == "" || err != nil {
			return all, err
		}
	}
}
