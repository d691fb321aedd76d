package checker

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// judgeAudit judges what the lab held at the end.
func (k *checker) judgeAudit() {
	if k.agreement == nil {
		k.fail(Converges, nil, "the history has no audit")
		return
	}
	k.judgeAgreement()
	horizon := k.judgeHorizons()
	k.judgeFarHorizon(horizon)
	for _, c := range k.claims {
		switch {
		case c.held():
			k.judgeHeld(c)
		case k.final().spendsForGood(c) && !k.namesUsedBy(c, func(e *claim) bool { return e.held() && k.final().mayBeRetracted(e) }):
			k.fail(Keeps, nil, "%s has expired, though it is retracted and keeps out a repeat", c.id)
		case c.clock < horizon && !c.waiting && !c.unfounded && (len(c.acks) == 0 || c.request.Kind != httpapi.Retract && !c.finding.pinned):
			if len(c.acks) > 0 {
				k.report.Expired++
			}
		default:
			k.judgeAbsent(c, horizon)
		}
	}
	for _, f := range k.findings {
		if n := f.listed.Load(); n != 1 && slices.ContainsFunc(f.claims, (*claim).held) {
			k.fail(Counts, nil, "finding %v is %d times in the list of all findings", f.statement, n)
		}
		if n := f.listedOpen.Load(); k.listsOpen && !timesListed(k.final().openCountOf(f)).has(int(n)) {
			k.fail(Counts, nil, "finding %v has open count %v, and is %d times in the list of open ones", f.statement, k.final().openCountOf(f), n)
		}
		if n := f.listedJoined.Load(); k.listsJoined && n != int32(min(1, k.joinedAtTheEnd(k.final(), f).most/history.Threshold)) {
			k.fail(Counts, nil, "finding %v leads a joined count of %v, and is %d times in the joined list", f.statement, k.joinedAtTheEnd(k.final(), f), n)
		}
		if horizon > 0 {
			k.judgeKept(f)
		}
	}
}

func (k *checker) judgeAgreement() {
	e := k.agreement
	k.report.AgreedAfter, k.report.ApartUntil = e.End.Sub(e.Start), max(0, k.lastApart.Sub(e.Start))
	if k.report.AgreedAfter > k.AgreeWithin {
		k.fail(Converges, nil, "waited %v for the nodes to agree, and %v is allowed", k.report.AgreedAfter, k.AgreeWithin)
	}
	first := e.Statuses[0]
	for _, s := range e.Statuses {
		if s.State != httpapi.Ready || s.Digest != first.Digest || s.Claims != first.Claims {
			k.fail(Converges, nil, "at the end, %+v differs from %+v or is not ready", s, first)
		}
		if n, ok := k.listed[s.Node]; ok && n != s.Claims {
			k.fail(Converges, nil, "%s says that it has %d claims, and lists %d", s.Node, s.Claims, n)
		}
	}
}

func (k *checker) judgeHeld(c *claim) {
	k.report.Held++
	if len(c.listedBy) != len(k.listed) || len(distinct(c.listedBy)) != len(k.listed) {
		k.fail(Converges, nil, "%s is listed by %v, of %d nodes listed in full", c.id, c.listedBy, len(k.listed))
	}
	for _, parent := range c.parents {
		if !parent.held() {
			k.fail(AncestorsFirst, nil, "%s is held without its parent %s", c.id, parent.id)
		}
	}
	if len(c.acks) == 0 && !c.unknown {
		k.fail(OrphansWait, nil, "%s is held, though it was refused", c.id)
	}
	if c.waiting {
		k.fail(OrphansWait, nil, "%s is both held and pending", c.id)
	}
	if !c.exported.Load() {
		k.fail(Survives, nil, "%s is held, and its block is not exported", c.id)
	}
}

func (k *checker) judgeAbsent(c *claim, horizon history.Time) {
	// A second copy of a pending claim goes with the horizon, as the claim would if it had been accepted. What drain hands over does not.
	copiesStay := c.clock >= horizon || c.request.Kind == httpapi.Retract
	switch {
	case c.answered(httpapi.Stored) && c.waiting && c.clock < horizon && k.copyMayHaveOutlasted(c):
		k.report.Calls["second copy that outlasted its claim"]++
	case c.answered(httpapi.Stored) && c.waiting && c.clock < horizon:
		k.fail(Keeps, nil, "%s %s got a 201 from %s at %v, expired, and is pending again", c.request.Kind, c.id, c.node, c.acks[0].end)
	case c.answered(httpapi.Stored):
		k.fail(Survives, nil, "%s %s got a 201 from %s at %v and is lost", c.request.Kind, c.id, c.node, c.acks[0].end)
	case k.isKept(c, never, never, httpapi.Local):
		k.fail(Survives, nil, "%s got a 202 local from %s at %v and is lost, though the disk was kept", c.id, c.node, c.acks[0].end)
	case slices.ContainsFunc(k.drained[c.node], func(e *history.Event) bool { return k.owes(c, e.Start, e.End, httpapi.Local) }):
		k.fail(Survives, nil, "%s got a 202 local from %s at %v and is lost, though the node was drained", c.id, c.node, c.acks[0].end)
	case c.waiting && !c.unfounded && !slices.ContainsFunc(c.parents, func(p *claim) bool { return !p.held() }):
		k.fail(OrphansWait, nil, "%s is still pending on %s, though its parents are held", c.id, c.node)
	case c.waiting && !c.waitingAtHome && k.owes(c, never, never, httpapi.Pending) && (c.unfounded || c.clock >= horizon) && k.audited(c.node):
		k.fail(OrphansWait, nil, "%s got a 202 pending from %s at %v, and only a peer still has it", c.id, c.node, c.acks[0].end)
	case c.waiting:
		k.report.StillPending++
	case k.owes(c, never, never, httpapi.Pending) && (k.audited(c.node) || copiesStay):
		k.fail(OrphansWait, nil, "%s got a 202 pending from %s at %v and is neither held nor pending", c.id, c.node, c.acks[0].end)
	case slices.ContainsFunc(k.drained[c.node], func(e *history.Event) bool {
		return k.owes(c, e.Start, e.End, httpapi.Pending) && k.hostsLost(e.Start) < 3
	}):
		k.fail(OrphansWait, nil, "%s got a 202 pending from %s at %v and is lost, though the node was drained", c.id, c.node, c.acks[0].end)
	case copiesStay && slices.ContainsFunc(k.doubled[c.node], func(e *history.Event) bool {
		return k.owes(c, e.Start, e.End, httpapi.Local, httpapi.Pending) && k.hostsLost(e.Start) < 2
	}):
		k.fail(Survives, nil, "%s got a 202 from %s at %v, which later had no claim with one copy, and is lost with one disk", c.id, c.node, c.acks[0].end)
	case copiesStay && slices.ContainsFunc(c.acks, func(a ack) bool { return a.copies == 2 && k.hostsLost(a.start) < 2 }):
		k.fail(OrphansWait, nil, "%s got a 202 pending with two copies from %s at %v, and is lost with one disk", c.id, c.node, c.acks[0].end)
	case len(c.acks) > 0:
		k.report.LostWithDisk++
	}
}

func (k *checker) audited(node string) bool {
	return slices.ContainsFunc(k.agreement.Statuses, func(s httpapi.Status) bool { return s.Node == node })
}

func (k *checker) judgeBlocks(v view) {
	for _, block := range v.Blocks {
		if !strings.HasSuffix(block.ID, "-"+block.Hash) {
			k.fail(Survives, v.Event, "the payload of %s hashes to %s", block.ID, block.Hash)
		}
		switch c := k.byID[block.ID]; {
		case c != nil:
			c.exported.Store(true)
		case !k.Others:
			k.fail(Survives, v.Event, "exports %s, which nobody sent", block.ID)
		}
	}
}

// timesListed is how often a finding with some count is in a list of those that reach the threshold.
func timesListed(count span) span {
	return span{min(1, count.least/history.Threshold), min(1, count.most/history.Threshold)}
}
