package importer

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// An agent says that a report is its own, and the lab holds an equal one. That may be the same file, or another execution that
// printed the same, such as a panic with no address. The lab counts it as the same, so the import says so, with the way out.

var (
	errAnothers = errors.New("another agent has reported the very same, so this does not count. " +
		"If you ran the tool yourself, name your run with --run NAME; if not, import it with --copy")
	errDisplaces = errors.New("another agent reported the very same while this was on its way, so the two count once, and that agent was not told. " +
		"If it ran the tool too, it must import its report again with --run NAME")
	errOtherBuild = errors.New("you have reported the very same under another --built-at, so this cannot reopen its finding. " +
		"If you ran the tool again, name that run with --run NAME")
)

// lookupsAtOnce is how many findings are read side by side.
const lookupsAtOnce = 8

// ownReports has the agent's first reports in each finding that an import has had to read, by the digest of each run and report.
type ownReports map[string]*firstReports

// firstReports has no byName until its finding has been read.
type firstReports struct {
	byName map[string]firstReport
	// copies is the finding's number of them, when the import last looked.
	copies int
}

type firstReport struct {
	at, builtAt time.Time
	stands      bool
}

func (f *firstReports) add(c client.Claim) {
	if c.Kind != client.Observe || c.Copy {
		return
	}
	for _, name := range []string{claim.DigestOf(c.Run).String(), c.Report} {
		if held, known := f.byName[name]; !known || c.At.Before(held.at) {
			f.byName[name] = firstReport{c.At, c.BuiltAt, !fails(c)}
		}
	}
}

// follow takes in the claims of a round. It forgets a finding in which they withdraw something, or which a pipe may have outlasted.
func (own ownReports) follow(round []Item) {
	for i := range round {
		for _, c := range round[i].made {
			if c.Kind == client.Retract || !round[i].read.IsZero() {
				delete(own, c.Finding)
			} else if first := own[c.Finding]; first != nil && first.byName != nil {
				first.add(c)
			}
		}
	}
}

// noteDismissals marks the published items of a round that say they are the agent's own, and have added nothing.
func (own ownReports) noteDismissals(ctx context.Context, node *client.Client, round []Item) {
	readBack(ctx, node, round)
	own.follow(round)
	byFinding := map[string][]*Item{}
	for i := range round {
		switch item := &round[i]; {
		case item.claim == nil || !item.testifies:
		case item.claim.Stands == nil:
			item.unjudged = true
		case item.named, item.observed == nil && item.added.run == "": // its run is the user's word, and no sign of its content
		default:
			if slices.ContainsFunc(item.made, isCopied) {
				item.dismissal = errAnothers
			}
			byFinding[item.claim.Finding] = append(byFinding[item.claim.Finding], item)
		}
	}
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for finding, items := range byFinding {
		if own[finding] == nil {
			own[finding] = new(firstReports)
		}
		first := own[finding]
		lookups.Go(func() error {
			if err := first.noteRepeats(ctx, node.With(client.Stale()), items); err != nil {
				for _, item := range items {
					item.unjudged = true
				}
			}
			return nil
		})
	}
	_ = lookups.Wait() // none fails
	for finding := range byFinding {
		if first := own[finding]; first.byName == nil && first.copies == 0 {
			delete(own, finding)
		}
	}
}

func isCopied(c client.Claim) bool { return c.Reason == client.Copied }

// noteRepeats marks the items of one finding that only repeat the agent's own earlier reports, where that could hide a regression.
// It takes back a dismissal where such a report stands.
func (f *firstReports) noteRepeats(ctx context.Context, node *client.Client, items []*Item) error {
	finding, err := node.FindingNumbers(ctx, items[0].claim.Finding)
	resolved := finding.Joined().ResolvedBy != ""
	mayMatter := func(item *Item) bool { return resolved || item.dismissal != nil || item.hasBuiltAt() }
	if err != nil {
		return err
	}
	if slices.ContainsFunc(items, mayMatter) {
		if err := f.read(ctx, node, items[0].claim); err != nil {
			return err
		}
		for _, item := range items {
			f.judge(item, resolved)
		}
	}
	before := f.copies
	if f.copies = finding.Copies; f.copies <= before { // so no agent has lost its place in the count
		return nil
	}
	return noteDisplaced(ctx, node, slices.DeleteFunc(items, func(item *Item) bool { return item.observed == nil || item.dismissal != nil || item.repeatsOwn }))
}

// read lists what a claim's agent has in its finding, unless it has done so.
func (f *firstReports) read(ctx context.Context, node *client.Client, of *client.Claim) error {
	if f.byName != nil {
		return nil
	}
	f.byName = map[string]firstReport{}
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: of.Finding, Agent: of.Agent, Limit: client.MaxLimit}) {
		if err != nil {
			f.byName = nil
			return err
		}
		f.add(c)
	}
	return nil
}

func (f *firstReports) judge(item *Item, resolved bool) {
	repeats, otherBuild, anothers := true, false, false
	for _, c := range item.made {
		held, known := f.byName[actOf(c)]
		repeats = repeats && known && held.at.Before(c.At)
		otherBuild = otherBuild || !c.BuiltAt.IsZero() && !c.BuiltAt.Equal(held.builtAt)
		anothers = anothers || isCopied(c) && !held.stands
	}
	switch {
	case anothers:
	case repeats && otherBuild:
		item.dismissal = errOtherBuild
	default: // a repeat is a copy if another agent has since named its run of the same, but the first still stands
		item.dismissal, item.repeatsOwn, item.repeatsResolved = nil, repeats, repeats && resolved
	}
}

// noteDisplaced marks the items of one finding that came after another agent's equal report but are dated before it, and so have made it a copy.
func noteDisplaced(ctx context.Context, node *client.Client, items []*Item) error {
	if len(items) == 0 {
		return nil
	}
	firstCame, agent := map[string]time.Time{}, items[0].claim.Agent // of other agents' reports that are now copies
	for c, err := range node.AllClaims(ctx, claimsSince(items)) {
		if err != nil {
			return err
		} else if c.Agent == agent || c.Kind != client.Observe || c.Copy || !isCopied(c) {
			continue
		}
		if came, known := firstCame[actOf(c)]; !known || c.AcceptedAt.Before(came) {
			firstCame[actOf(c)] = c.AcceptedAt
		}
	}
	displaces := func(c client.Claim) bool {
		came, known := firstCame[actOf(c)]
		return known && !came.After(c.AcceptedAt)
	}
	for _, item := range items {
		if slices.ContainsFunc(item.made, displaces) {
			item.dismissal = errDisplaces
		}
	}
	return nil
}

// claimsSince selects the claims of one finding from the first that some items have made there.
func claimsSince(items []*Item) client.ClaimQuery {
	query := client.ClaimQuery{Finding: items[0].claim.Finding, Since: items[0].claim.At, Limit: client.MaxLimit}
	for _, item := range items {
		for _, c := range item.made {
			if c.At.Before(query.Since) {
				query.Since = c.At
			}
		}
	}
	return query
}

// hasBuiltAt is false of a line, whose built_at is a part of its run.
func (item *Item) hasBuiltAt() bool { return item.observed != nil && !item.observed.BuiltAt.IsZero() }

// actOf returns the digest of the name that tells an imported claim from others: its report if that is its key, and else its run.
func actOf(c client.Claim) string {
	if c.Report != "" && c.Report == c.Key {
		return c.Report
	}
	return claim.DigestOf(c.Run).String()
}
