package importer

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/sanitizer"
)

// joinTwins settles what the name of a crash in C++ leaves in doubt, by the reports that the node holds and those before it in the round.
func (im *Import) joinTwins(ctx context.Context, node *client.Client, round []Item) error {
	earlier := map[string][]sanitizer.Sighting{} // by stem
	for i := range round {
		item := &round[i]
		if item.observed == nil || item.Err != nil {
			continue
		}
		crash := sanitizer.Sighting{Name: claim.NormalSubject(item.observed.Subject), Text: item.observed.Body}
		stem := crash.Stem()
		if stem == "" || len(stem) > claim.MaxSubject {
			continue
		}
		held, err := caughtUp(im, node, func(node *client.Client) ([]client.Claim, error) { return heldReports(ctx, node, crash, stem) })
		if err != nil {
			return err
		}
		subject := subjectOf(crash, item.fileRuns, held, earlier[stem])
		earlier[stem] = append(earlier[stem], sanitizer.Sighting{Name: subject, Text: crash.Text})
		if subject != crash.Name {
			item.observed.Subject = subject
			item.Request, item.Err = json.Marshal(item.observed)
		}
	}
	return nil
}

// subjectOf puts a copy where its original is, whatever has been learnt since, because runs are compared only within a finding.
func subjectOf(crash sanitizer.Sighting, runs []string, held []client.Claim, earlier []sanitizer.Sighting) string {
	for _, c := range held {
		if slices.Contains(runs, c.Run) || slices.Contains(runs, reportOf(c)) {
			return claim.NormalSubject(c.Subject)
		}
	}
	earlier = slices.DeleteFunc(slices.Clone(earlier), func(s sanitizer.Sighting) bool { return !crash.Resembles(s.Name) })
	return crash.NameAmong(append(sightings(held), earlier...))
}

// reportOf returns the run of the report that a claim's body is from, which it has as evidence even under a named run.
func reportOf(c client.Claim) string {
	for _, evidence := range c.Evidence {
		if run, ok := strings.CutPrefix(evidence.URI, logScheme); ok {
			return run
		}
	}
	return c.ID
}

// sightings takes each report once. A copy that was put in another finding, across a split, draws no others there.
func sightings(held []client.Claim) (all []sanitizer.Sighting) {
	seen := map[string]bool{}
	for _, c := range held {
		s := sanitizer.Sighting{Name: claim.NormalSubject(c.Subject)}
		if report := reportOf(c); !seen[report] {
			s.Text, seen[report] = c.Body, true
		}
		all = append(all, s)
	}
	return all
}

// heldReports returns the observations of the findings whose names resemble the crash's, oldest first.
func heldReports(ctx context.Context, node *client.Client, crash sanitizer.Sighting, stem string) (held []client.Claim, err error) {
	var similar []string
	for f, err := range node.AllFindings(ctx, client.FindingQuery{Prefix: stem, Verdict: reported, Limit: client.MaxLimit}) {
		if err != nil {
			return nil, err
		}
		if crash.Resembles(f.Subject) {
			similar = append(similar, f.ID)
		}
	}
	for _, finding := range similar {
		for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: finding, Limit: client.MaxLimit}) {
			if err != nil {
				return nil, err
			}
			if c.Kind != client.Observe || c.Revoked {
				continue
			}
			// The usual crash has one finding, which may be vast.
			if held = append(held, c); len(similar) == 1 && len(held) == client.MaxLimit && crash.SettledBy(sightings(held)) {
				break
			}
		}
	}
	slices.SortFunc(held, func(a, b client.Claim) int { return strings.Compare(a.ID, b.ID) })
	return held, nil
}
