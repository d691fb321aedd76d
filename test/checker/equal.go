package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Under a policy the checker cannot know which old claims of a finding are left, and so allows a range of counts. But all nodes
// have the same ones left. So two answers must be equal if each reflects all that was sent, nothing was sent between
// them, and the finding had a claim too young to expire, which holds its count still. An old disk that is put back sends
// its claims again, as a restore does, and the young claim then saves those that the lab had let go before it came.

// epoch is a time in which nothing was sent that bears on a finding's count.
type epoch struct {
	*finding
	sent int // claims, records and old disks before it
}

// answer is a finding's counts, and where and when they were given.
type answer struct {
	numbers string
	node    string
	at      history.Time
}

// epochOf returns f's epoch, if the answer has to reflect all that came before it, and expiry cannot yet have changed the count.
func (v view) epochOf(f *finding) (e epoch, settled bool) {
	e, settled = epoch{finding: f}, true
	young := false
	note := func(c *claim) {
		if c.sent <= v.End && (len(c.acks) > 0 || c.unknown) {
			e.sent, settled = e.sent+1, settled && (v.Final || v.covers(c))
		}
		for _, record := range append(slices.Clip(c.voids), v.revoked[c.agent]) {
			if record != nil && v.mayKnow(record) {
				e.sent, settled = e.sent+1, settled && v.mustKnow(record)
			}
		}
	}
	for _, c := range f.claims {
		note(c)
		young = young || c.sent <= v.End && !v.mayHaveExpired(c) && v.mustHold(c) && (!v.totalled || c.expires > v.End)
		for _, ground := range c.dependsOn() {
			for _, bearing := range append(ground.withdrawers(), ground) {
				note(bearing)
			}
		}
	}
	for _, disk := range v.putBack {
		if disk.Start <= v.End && f.claims[0].expires <= disk.End {
			e.sent, settled = e.sent+1, settled && (v.Final || disk.End < v.covered)
		}
	}
	return e, settled && young
}

// judgeEqual wants one count for a finding in each epoch.
func (k *checker) judgeEqual(v view, f *finding, shown httpapi.Finding) {
	if !slices.ContainsFunc(f.claims, v.mayHaveExpired) {
		return
	}
	e, settled := v.epochOf(f)
	if !settled {
		return
	}
	numbers := string(asJSON([]any{k.kept(&shown.Count), k.kept(shown.OpenCount), shown.ResolvedAt}))
	stored, met := k.answers.LoadOrStore(e, answer{numbers, v.Node, v.Start})
	if first := stored.(answer); met && first.numbers != numbers {
		k.fail(Covers, v.Event, "finding %v has the count, open count and resolve %s, and had %s on %s at %v, with nothing sent between", f.statement, numbers, first.numbers, first.node, first.at)
	} else if met && first.node != v.Node {
		k.count("equal count beside expired claims")
	}
}
