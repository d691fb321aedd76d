package importer

import (
	"cmp"
	"context"
	"encoding/json"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/sanitizer"
)

// joinTwins settles what the name of a crash in C++ leaves in doubt, by the reports that the node holds.
func joinTwins(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		item := &round[i]
		if item.observed == nil || item.Err != nil {
			continue
		}
		subject, err := subjectOf(ctx, node, item.observed)
		if err != nil {
			return err
		}
		if subject != "" {
			item.observed.Subject = subject
			item.Request, item.Err = json.Marshal(item.observed)
		}
	}
	return nil
}

// subjectOf returns the subject that a crash takes in place of its own, or "". With no finding of its own,
// it joins the one that is most like it. If its own is of another function, it takes its name in full.
func subjectOf(ctx context.Context, node *client.Client, crash *client.Request) (subject string, err error) {
	own := sanitizer.Sighting{Name: claim.NormalSubject(crash.Subject), Text: crash.Body}
	stem := own.Stem()
	if stem == "" {
		return "", nil
	}
	similar := map[string]client.Finding{}
	for f, err := range node.AllFindings(ctx, client.FindingQuery{Prefix: stem, Verdict: crash.Verdict, Limit: client.MaxLimit}) {
		if err != nil {
			return "", err
		}
		if own.Resembles(f.Subject) {
			similar[f.Subject] = f
		}
	}
	full := own.InFull()
	if _, held := similar[full.Name]; held {
		return full.Name, nil
	}
	if f, held := similar[own.Name]; held {
		if likeness, err := likenessTo(ctx, node, full, f); likeness != sanitizer.OtherFunctions {
			return "", err
		}
		return full.Name, nil
	}
	best := sanitizer.Unlike
	for _, f := range similar {
		likeness, err := likenessTo(ctx, node, full, f)
		switch {
		case err != nil:
			return "", err
		case likeness > best:
			best, subject = likeness, f.Subject
		case likeness == best:
			subject = ""
		}
	}
	return subject, nil
}

// likenessTo compares a crash with a finding's first page of observations. One that is alike outweighs any that are not.
func likenessTo(ctx context.Context, node *client.Client, crash sanitizer.Sighting, f client.Finding) (sanitizer.Likeness, error) {
	page, err := node.FirstClaims(ctx, client.ClaimQuery{Finding: f.ID, Limit: client.MaxLimit})
	best, worst := sanitizer.Unlike, sanitizer.Unlike
	for _, c := range page.Claims {
		if c.Kind == client.Observe && !c.Revoked && best < sanitizer.SameLines {
			likeness := crash.Compare(sanitizer.Sighting{Name: f.Subject, Text: c.Body})
			best, worst = max(best, likeness), min(worst, likeness)
		}
	}
	return cmp.Or(best, worst), err
}
