package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

// Void withdraws the claims that an agent has dated within a span.
func (a *Admin) Void(ctx context.Context, name string, span client.Span) (Change, error) {
	return a.void(ctx, a.authority.Void, name, span)
}

// VoidNamed withdraws the claims that a preview has named.
func (a *Admin) VoidNamed(ctx context.Context, name string, named []client.NamedClaim) (Change, error) {
	claims := make([]identity.NamedClaim, len(named))
	for i, c := range named {
		id, err := claim.ParseID(c.ID)
		if err != nil {
			return Change{}, err
		}
		claims[i] = identity.NamedClaim{ID: id, At: uint64(c.At.UnixMicro())}
	}
	if err := a.checkAgent(ctx, name); err != nil {
		return Change{}, err
	}
	records, err := a.authority.VoidNamed(name, claims)
	if err != nil {
		return Change{}, err
	}
	return a.send(ctx, records...)
}

// VoidPublished is Void, but if the span has yet to end, the agent's node refuses its claims of other dates until then.
func (a *Admin) VoidPublished(ctx context.Context, name string, span client.Span) (Change, error) {
	status, err := a.node.Status(ctx)
	if err != nil {
		return Change{}, err
	} else if !span.Until.After(status.LabTime) {
		return a.Void(ctx, name, span)
	}
	return a.void(ctx, a.authority.OngoingVoid, name, span)
}

func (a *Admin) void(ctx context.Context, sign func(name string, since, until uint64) ([]byte, error), name string, span client.Span) (Change, error) {
	if err := a.checkAgent(ctx, name); err != nil {
		return Change{}, err
	}
	first, last := max(span.Since.UnixMicro(), 0), span.Until.UnixMicro()-1
	if last < first {
		return Change{}, errors.New("no claim can lie in that span of time")
	}
	record, err := sign(name, uint64(first), uint64(last))
	if err != nil {
		return Change{}, err
	}
	return a.send(ctx, record)
}

// Retain replaces the lab's policy. The zero policy keeps everything.
func (a *Admin) Retain(ctx context.Context, policy client.Retention) (Change, error) {
	registry, err := a.records(ctx)
	if err != nil {
		return Change{}, err
	}
	var gives identity.Unset
	if policy.Bound != (client.Bound{}) || registry.Policy().Bound != (identity.Bound{}) {
		gives |= identity.GivesBound
	}
	if policy.KeepVerdict != "" || registry.Policy().KeepVerdict != "" {
		gives |= identity.GivesVerdict
	}
	return a.amend(ctx, registry, policy, gives)
}

// Amend is Retain, but the unset fields keep the values of the lab's latest policy, even one that the node has missed.
// It signs nothing if the lab is known to have that policy already, since each that is signed waits for its own grace.
func (a *Admin) Amend(ctx context.Context, policy client.Retention, unset identity.Unset) (Change, error) {
	repeats := func(r *identity.Registry) bool {
		present := r.Policy()
		return present.Expires() && !present.Now && unset&identity.SkipGrace == 0 && retentionOf(policy) == present.Retention
	}
	registry, err := a.records(ctx)
	if err == nil && repeats(registry) && a.awaitMajority(ctx) == nil {
		if current, err := a.records(ctx); err == nil && repeats(current) {
			return a.send(ctx)
		}
	}
	if err != nil {
		return Change{}, err
	}
	return a.amend(ctx, registry, policy, unset)
}

func (a *Admin) amend(ctx context.Context, registry *identity.Registry, policy client.Retention, unset identity.Unset) (Change, error) {
	present, given := registry.Policy(), retentionOf(policy)
	if level := registry.View().Level(); unset&identity.GivesVerdict != 0 && level < identity.VerdictLevel {
		return Change{}, fmt.Errorf("to keep a verdict needs feature level %d, and the lab is at %d; upgrade every node, and run `echomem upgrade finalize`", identity.VerdictLevel, level)
	}
	record, err := a.authority.Amend(present, given, unset)
	if err != nil {
		return Change{}, err
	}
	change, err := a.send(ctx, record)
	change.Loosened = given.Over(present.Retention, unset).KeepsMoreThan(present.Retention)
	return change, err
}

func retentionOf(policy client.Retention) identity.Retention {
	return identity.Retention{
		Claims: uint64(policy.Claims), AtLeast: policy.AtLeast, Step: policy.Step, Grace: policy.Grace, KeepVerdict: claim.NormalVerdict(policy.KeepVerdict),
		KeepCount: uint32(min(uint64(policy.KeepCount), math.MaxUint32)),
		Bound:     identity.Bound{Total: uint64(policy.Total), Witnesses: uint32(min(uint64(policy.Witnesses), math.MaxUint32)), Reach: policy.Reach},
	}
}

// majorityPatience outlasts the word of nodes that were cut off just before a policy was signed.
const majorityPatience = 20 * time.Second

// AwaitMajority fails unless a peer confirms the node's records, and the node is in sync with over half of the lab from now on.
// Only then can no others drop by an earlier policy than its latest.
func (a *Admin) AwaitMajority(ctx context.Context) error {
	if err := a.awaitMajority(ctx); err != nil {
		return fmt.Errorf("the policy is signed and will spread, but is not known to hold: %w. "+
			"The nodes in reach follow it. Until over half of the nodes have it, they may drop by an earlier one; run this again through one of them", err)
	}
	return nil
}

func (a *Admin) awaitMajority(ctx context.Context) error {
	status, err := a.node.Status(ctx)
	signed, confirmed := cmp.Or(status.OwnTime, status.LabTime), false
	for deadline := time.Now().Add(majorityPatience); err == nil && status.Roster > 1; status, err = a.node.Status(ctx) {
		switch {
		case 2*status.InReach() <= status.Roster:
			return fmt.Errorf("the node reaches %d of %d nodes", status.InReach(), status.Roster)
		case confirmed && status.SyncedAt != nil && status.SyncedAt.After(signed):
			return nil
		case time.Now().After(deadline):
			return errors.New("too few peers have answered")
		case confirmed:
			time.Sleep(pollEvery)
		default:
			change, err := a.send(ctx)
			if err != nil {
				return err
			}
			if confirmed = change.Status == client.Stored; !confirmed {
				time.Sleep(pollEvery)
			}
		}
	}
	return err
}

// Withhold hides a claim's body and evidence or, for a relay, its source's.
func (a *Admin) Withhold(ctx context.Context, id string) (Change, error) {
	if _, err := a.records(ctx); err != nil {
		return Change{}, err
	}
	c, err := a.node.With(client.Stale()).Claim(ctx, id)
	if err != nil {
		return Change{}, err
	}
	if c.Kind == client.Relay {
		if c.Source == "" {
			return Change{}, fmt.Errorf("%s is a pending relay, with no text of its own; withhold the claim that it came from", id)
		}
		id = c.Source
	}
	source, err := claim.ParseID(id)
	if err != nil {
		return Change{}, err
	}
	var finding claim.FindingID
	switch {
	case c.Verdict != "" || c.SameAs != "" || c.Kind == client.Retract || c.Kind == client.Resolve:
	case c.Finding != "":
		if finding, err = claim.ParseFindingID(c.Finding); err != nil {
			return Change{}, err
		}
	case !c.Withheld: // a pending claim is in no finding yet, but its text says which it will join
		finding = claim.FindingOf(c.Subject, "", c.Body)
	}
	record, err := a.authority.Withhold(source, finding)
	if err != nil {
		return Change{}, err
	}
	change, err := a.send(ctx, record)
	change.Withheld = id
	return change, err
}
