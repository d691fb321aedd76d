package pager

import (
	"context"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/client"
)

// mostRuns is how many runs a standing conclusion may have beneath it.
const mostRuns = 256

// A past reads claims as they were at a moment, before the retractions that have come since. It asks for each once.
type past struct {
	node     *client.Client
	moment   time.Time
	ahead    time.Duration // how far this clock is ahead of the node's
	steps    map[string]*step
	findings map[string]*history
	walks    int
}

// A step is a claim as the node tells it now, without its text.
type step struct {
	client.Claim
	// parents and, for an observation, withdrawn are set by the first walk that meets it.
	parents   []*step
	withdrawn bool
	walk      int
}

// A history is a finding's claims but for the relays, in the order of their ids.
type history struct {
	steps []*step
	// before has each origin's last retraction by the moment, and since its last one after that.
	before, since map[string]string
}

func newPast(node *client.Client, moment time.Time, ahead time.Duration) *past {
	return &past{node: node, moment: moment, ahead: ahead, steps: map[string]*step{}, findings: map[string]*history{}}
}

func (p *past) keep(c client.Claim) *step {
	if p.steps[c.ID] == nil {
		c.Subject, c.Body, c.Why, c.Evidence, c.DerivedFrom = "", "", "", nil, nil
		p.steps[c.ID] = &step{Claim: c}
	}
	return p.steps[c.ID]
}

func (p *past) historyOf(ctx context.Context, finding string) (*history, error) {
	if h := p.findings[finding]; h != nil {
		return h, nil
	}
	h := &history{before: map[string]string{}, since: map[string]string{}}
	for c, err := range p.node.AllClaims(ctx, client.ClaimQuery{Finding: finding, Limit: client.MaxLimit}) {
		if err != nil {
			return nil, err
		}
		if c.Kind != client.Relay {
			h.steps = append(h.steps, p.keep(c))
		}
	}
	slices.SortFunc(h.steps, func(a, b *step) int { return strings.Compare(a.ID, b.ID) })
	now := time.Now().Add(-p.ahead)
	for _, s := range h.steps {
		switch target := p.target(s); {
		case target == nil || target.Kind != client.Observe && target.Kind != client.Derive:
		case s.At.After(p.moment) && !s.At.After(now): // one that is dated ahead says nothing of when it was made
			h.since[s.Agent] = s.ID
		default:
			h.before[s.Agent] = s.ID
		}
	}
	p.findings[finding] = h
	return h, nil
}

// target returns what a claim of a history retracts, or nil.
func (p *past) target(s *step) *step {
	if s.Kind != client.Retract || s.Revoked {
		return nil
	}
	if parent := p.steps[s.Parents[0]]; parent != nil && parent.Agent == s.Agent {
		return parent
	}
	return nil
}

// wasWithdrawn reports whether a statement itself, whatever its roots, was withdrawn at the moment.
func (p *past) wasWithdrawn(ctx context.Context, s *step) (bool, error) {
	if s.Revoked || s.WithdrawnBy != client.ByRetraction {
		return s.Revoked || s.WithdrawnBy == client.ByVoid, nil
	}
	h, err := p.historyOf(ctx, s.Finding)
	return err == nil && (s.ID < h.before[s.Agent] || s.ID > h.since[s.Agent]), err
}

// rootsOf returns the observations at or beneath a claim that the present walk has not met.
func (p *past) rootsOf(ctx context.Context, top *step) (roots []*step, err error) {
	for due := []*step{top}; len(due) > 0; {
		s := due[len(due)-1]
		if due = due[:len(due)-1]; s.walk == p.walks {
			continue
		}
		if s.walk == 0 {
			if err := p.meet(ctx, s); err != nil {
				return nil, err
			}
		}
		if s.walk, due = p.walks, append(due, s.parents...); s.Kind == client.Observe {
			roots = append(roots, s)
		}
	}
	return roots, nil
}

func (p *past) meet(ctx context.Context, s *step) (err error) {
	parents := make([]*step, len(s.Parents))
	for i, id := range s.Parents {
		if parents[i] = p.steps[id]; parents[i] == nil {
			c, err := p.node.Claim(ctx, id)
			if err != nil {
				return err
			}
			parents[i] = p.keep(c)
		}
	}
	if s.parents = parents; s.Kind == client.Observe {
		s.withdrawn, err = p.wasWithdrawn(ctx, s)
	}
	return err
}

// confirm leaves a finding shaken only if it has a statement that is withdrawn now, and was not at the moment.
// Otherwise the node's word holds, and the ancestry of what stands need not be read.
func (p *past) confirm(ctx context.Context, finding string, how change) (change, error) {
	if how != shaken {
		return how, nil
	}
	h, err := p.historyOf(ctx, finding)
	if err != nil {
		return how, err
	}
	how = unchanged
	for _, s := range h.steps {
		if s.At.After(p.moment) {
			how = added
		} else if s.Reason == client.Retracted || s.Reason == client.RootsWithdrawn {
			if reason, err := p.judge(ctx, s, map[string][]string{}); reason == "" || err != nil {
				return shaken, err
			}
		}
	}
	return how, nil
}

// live returns a finding's earlier statements that stood at the moment, and those that were only copies.
// The node's word holds unless the finding is shaken. A claim that is withdrawn now may then have stood, and used a run.
func (p *past) live(ctx context.Context, finding string, how change) (standing, copies []*step, err error) {
	h, err := p.historyOf(ctx, finding)
	if err != nil {
		return nil, nil, err
	}
	users := map[string][]string{}
	for _, s := range h.steps {
		if s.Stands == nil || s.At.After(p.moment) {
			continue
		}
		reason := s.Reason
		if how == shaken && reason != client.Borrowed && reason != client.TooManyRuns {
			if reason, err = p.judge(ctx, s, users); err != nil {
				return nil, nil, err
			}
		}
		switch reason {
		case "":
			standing = append(standing, s)
		case client.Copied:
			copies = append(copies, s)
		}
	}
	return standing, copies, nil
}

// judge returns why an origin's own statement did not stand, if it did not. users has the origins that have used each run so far.
// This is the node's rule, which it applies only to the present. TestFromNowAgreesWithWhatTheNodeHadSaid holds the two together.
func (p *past) judge(ctx context.Context, s *step, users map[string][]string) (client.Reason, error) {
	if withdrawn, err := p.wasWithdrawn(ctx, s); withdrawn || err != nil {
		return client.Retracted, err
	}
	p.walks++
	roots, err := p.rootsOf(ctx, s)
	const gone, used, fresh = 0, 1, 2
	best, runs := map[string]int{}, map[string]bool{} // each finding's best root, and whether each run has one that is not withdrawn
	for _, root := range roots {
		worth := fresh
		if root.withdrawn {
			worth = gone
		} else if slices.ContainsFunc(users[root.Run], func(origin string) bool { return origin != s.Agent }) {
			worth = used
		}
		if best[root.Finding] = max(best[root.Finding], worth); root.Run != "" {
			runs[root.Run] = runs[root.Run] || !root.withdrawn
		}
	}
	worst := fresh
	for _, worth := range best {
		worst = min(worst, worth)
	}
	switch {
	case len(runs) > mostRuns:
		return client.TooManyRuns, err
	case worst == gone:
		return client.RootsWithdrawn, err
	case worst == used:
		return client.Copied, err
	}
	for run, live := range runs {
		if live && !slices.Contains(users[run], s.Agent) {
			users[run] = append(users[run], s.Agent)
		}
	}
	return "", err
}
