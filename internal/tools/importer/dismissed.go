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
	errAnothersRun = errors.New(`another agent has reported this line's run, so it does not count. ` +
		`If you ran the tool yourself, give the line another "run", or none and --run NAME; if not, import it with --copy`)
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
		case item.named:
		case item.observed == nil && item.added.run == "": // a line that names its own run, or that had none when it was first imported
			if slices.ContainsFunc(item.made, isCopied) {
				item.dismissal = errAnothersRun
			}
		case slices.ContainsFunc(item.made, isCopied):
			item.dismissal = errAnothers
		default:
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
func noteRepeats(ctx context.Context, node *client.Client, own client.ClaimQuery, items []*Item) error {
	f, err := node.FindingNumbers(ctx, own.Finding)
	resolved := f.Joined().ResolvedBy != ""
	if err != nil || !resolved && items[0].builtAt().IsZero() {
		return err
	}
	type report struct{ at, builtAt time.Time }
	first := map[string]report{} // by the digest of each run and report
	for c, err := range node.AllClaims(ctx, own) {
		if err != nil {
			return err
		} else if c.Kind != client.Observe || c.Copy {
			continue
		}
		for _, name := range []string{claim.DigestOf(c.Run).String(), c.Report} {
			if held, known := first[name]; !known || c.At.Before(held.at) {
				first[name] = report{c.At, c.BuiltAt}
			}
		}
	}
	for _, item := range items {
		repeats, otherBuild := true, false
		for _, c := range item.made {
			held, known := first[actOf(c)]
			repeats = repeats && known && held.at.Before(c.At)
			otherBuild = otherBuild || !c.BuiltAt.IsZero() && !c.BuiltAt.Equal(held.builtAt)
		}
		if repeats && otherBuild {
			item.dismissal = errOtherBuild
		}
		item.repeatsResolved = repeats && resolved && !otherBuild
	}
	return nil
}

// builtAt returns the one that the user gave all of the import's results and faults. That of a line is a part of its run.
func (item *Item) builtAt() time.Time {
	if item.observed == nil {
		return time.Time{}
	}
	return item.observed.BuiltAt
}

// actOf returns the digest of the name that tells an imported claim from others: its report if that is its key, and else its run.
func actOf(c client.Claim) string {
	if c.Report != "" && c.Report == c.Key {
		return c.Report
	}
	return claim.DigestOf(c.Run).String()
}
