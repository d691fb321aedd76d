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
	errOtherBuild = errors.New("you have reported the very same under another --built-at, so this cannot reopen its finding. " +
		"If you ran the tool again, name that run with --run NAME")
)

// lookupsAtOnce is how many findings are read side by side.
const lookupsAtOnce = 8

// noteDismissals marks the published items of a round that say they are the agent's own, and have added nothing. The node must take stale answers.
func noteDismissals(ctx context.Context, node *client.Client, round []Item) {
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
		lookups.Go(func() error {
			if err := noteRepeats(ctx, node, client.ClaimQuery{Finding: finding, Agent: items[0].claim.Agent, Limit: client.MaxLimit}, items); err != nil {
				for _, item := range items {
					item.unjudged = true
				}
			}
			return nil
		})
	}
	_ = lookups.Wait() // none fails
}

func isCopied(c client.Claim) bool { return c.Reason == client.Copied }

// noteRepeats marks the items of one finding that only repeat the agent's own earlier reports, where that could hide a regression.
// It takes back a dismissal where such a report stands.
func noteRepeats(ctx context.Context, node *client.Client, own client.ClaimQuery, items []*Item) error {
	f, err := node.FindingNumbers(ctx, own.Finding)
	resolved := f.Joined().ResolvedBy != ""
	mayMatter := func(item *Item) bool { return resolved || item.dismissal != nil || item.hasBuiltAt() }
	if err != nil || !slices.ContainsFunc(items, mayMatter) {
		return err
	}
	type report struct {
		at, builtAt time.Time
		stands      bool
	}
	first := map[string]report{} // by the digest of each run and report
	for c, err := range node.AllClaims(ctx, own) {
		if err != nil {
			return err
		} else if c.Kind != client.Observe || c.Copy {
			continue
		}
		for _, name := range []string{claim.DigestOf(c.Run).String(), c.Report} {
			if held, known := first[name]; !known || c.At.Before(held.at) {
				first[name] = report{c.At, c.BuiltAt, !fails(c)}
			}
		}
	}
	for _, item := range items {
		repeats, otherBuild, anothers := true, false, false
		for _, c := range item.made {
			held, known := first[actOf(c)]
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
	return nil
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
