//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// timeSearches times the first pages of the queries that no index leads straight to.
func (p *probe) timeSearches() error {
	claims := p.ledger.claims()
	oldest := p.Subject(0)
	has := func(subject string) func([]query.Finding) bool {
		return func(page []query.Finding) bool {
			return slices.ContainsFunc(page, func(f query.Finding) bool { return f.Subject == subject })
		}
	}
	empty := func(page []query.Finding) bool { return len(page) == 0 }
	full := func(page []query.Finding) bool { return len(page) == pageLimit }
	var errs []error
	for _, c := range []struct {
		name  string
		query query.FindingQuery
		right func([]query.Finding) bool
	}{
		{"search, absent", query.FindingQuery{Search: "heartbleed"}, empty},
		{"search, rare", query.FindingQuery{Search: strings.ToUpper(oldest[13:20])}, has(oldest)},
		{"search, 2 letters", query.FindingQuery{Search: "zq"}, empty},
		{"search, 3 letters", query.FindingQuery{Search: "zqx"}, empty},
		{"search, common", query.FindingQuery{Search: "lib"}, full},
		{"search, short id", query.FindingQuery{Search: p.ledger.id(0).String()[17:27]}, has(oldest)},
		{"sort=count", query.FindingQuery{ByCount: true}, full},
		{"sort=count, common", query.FindingQuery{ByCount: true, Search: "lib"}, full},
		{"since a minute", query.FindingQuery{Since: traffic.ArchiveTime(claims) - 60e6}, full},
		{"since an hour", query.FindingQuery{Since: traffic.ArchiveTime(claims) - 3600e6}, full},
		{"verdict, absent", query.FindingQuery{Verdict: "unheard-of"}, empty},
	} {
		c.query.Limit = pageLimit
		errs = append(errs, p.time(c.name, 1, func(int) error {
			var found []query.Finding
			for q, more := c.query, true; more; more = q.After != "" && len(found) < pageLimit {
				page, next, err := p.queries.Findings(context.Background(), q)
				if err != nil {
					return err
				}
				found, q.After = append(found, page...), next
			}
			if !c.right(found) {
				return fmt.Errorf("%d findings are not the right ones", len(found))
			}
			return nil
		}))
	}
	return errors.Join(errs...)
}
