package checker_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

type events map[string]*history.Event

func id(n int) string { return fmt.Sprintf("%016x-%064x", n, n) }

// sound is a history, worked out by hand, that keeps every promise. Ann and Bob
// see the same thing, Cy relays Ann without her body and merges that with Bob,
// and Dee cites a claim that never comes. Bob's answer was lost.
func sound() events {
	at := func(n int) string { return history.Time(n).String() }
	ann := httpapi.Claim{ID: id(1), Status: "accepted", Kind: "observe", Agent: "ann", At: at(1), Source: id(1), AssertedBy: "ann", ObservedAt: at(1),
		Subject: "s", Verdict: "v", Body: "b", Stands: new(true), Count: new(1), Finding: "f"}
	bob, relay := ann, ann
	bob.ID, bob.Source, bob.Agent, bob.AssertedBy, bob.At, bob.ObservedAt = id(2), id(2), "bob", "bob", at(2), at(2)
	relay.ID, relay.Kind, relay.Agent, relay.At, relay.Parents, relay.Body = id(3), "relay", "cy", at(3), []string{id(1)}, ""
	relay.Stands = nil
	merge := httpapi.Claim{ID: id(4), Status: "accepted", Kind: "derive", Agent: "cy", At: at(4), Parents: []string{id(2), id(3)},
		Source: id(4), AssertedBy: "cy", ObservedAt: at(4), DerivedFrom: []string{id(2), id(3)}, Subject: "t", Verdict: "v", Count: new(2), Finding: "g",
		Stands: new(false), Why: "borrowed"}
	orphan := httpapi.Claim{ID: id(10), Status: "pending", Missing: []string{id(9)}, Kind: "relay", Agent: "dee", At: at(5), Parents: []string{id(9)}}
	findings := []httpapi.Finding{{ID: "f", Subject: "s", Verdict: "v", Count: 2, Cited: 2, Claims: 3, Nodes: 2, FirstAt: at(1), LastAt: at(2)}, {ID: "g", Subject: "t", Verdict: "v", Cited: 2, Claims: 1}}

	h, now := events{}, history.Time(100)
	add := func(name string, e history.Event) {
		now += 10
		e.Start, e.End = now, now+5
		h[name] = &e
	}
	publish := func(name, node string, code int, status string, c httpapi.Claim, drop ...string) {
		e := history.Event{Op: history.Publish, Node: node, Agent: c.Agent, Code: code, Request: &httpapi.Request{Kind: c.Kind, Parents: c.Parents, At: c.At, Drop: drop}}
		if c.Kind != "relay" {
			e.Request.Subject, e.Request.Verdict, e.Request.Body = c.Subject, c.Verdict, c.Body
		}
		c.Status = status
		if code != 0 {
			e.Claims = []httpapi.Claim{c}
		}
		add(name, e)
	}
	publish("ann", "n0", 201, "stored", ann)
	publish("bob", "n1", 0, "", bob)
	add("early read", history.Event{Op: history.Read, Node: "n1", ID: id(1), Code: 404})
	publish("relay", "n1", 201, "stored", relay, "body")
	publish("merge", "n1", 202, "local", merge)
	publish("orphan", "n0", 202, "pending", orphan)
	add("level", history.Event{Op: history.Level, Before: 4})
	add("read", history.Event{Op: history.Read, Node: "n0", ID: id(3), Code: 200, Claims: []httpapi.Claim{relay}})
	add("subject", history.Event{Op: history.Subject, Node: "n0", Subject: "s", Code: 200, Findings: slices.Clone(findings[:1])})
	add("roots", history.Event{Op: history.Roots, Node: "n1", ID: id(4), Code: 200,
		Roots: &httpapi.Roots{Count: 2, Roots: 2, Standing: 2, Witnesses: []httpapi.Witness{{Origin: "ann", ID: id(1)}, {Origin: "bob", ID: id(2)}}}})
	add("compare", history.Event{Op: history.Compare, Node: "n1", ID: id(3), Other: id(4), Code: 200,
		Comparison: &httpapi.Comparison{Shared: 1, OnlyB: 1, NewOrigins: 1, Relation: "overlapping"}})

	all, feed := []httpapi.Claim{ann, bob, relay, merge}, &history.Feed{Drained: true}
	var blocks []history.Block
	for _, c := range all {
		feed.Items = append(feed.Items, history.FeedItem{ID: c.ID, Count: *c.Count, Seen: now})
		blocks = append(blocks, history.Block{ID: c.ID, Hash: c.ID[17:]})
	}
	add("feed", history.Event{Op: history.Followed, Node: "n1", Feed: feed})
	add("agreement", history.Event{Op: history.Agreement, Statuses: []httpapi.Status{
		{Node: "n0", State: "ready", Claims: 4, Digest: "d"}, {Node: "n1", State: "ready", Claims: 4, Digest: "d"}}})
	add("n0", history.Event{Op: history.AllClaims, Node: "n0", Code: 200, Final: true, Claims: all})
	add("n1", history.Event{Op: history.AllClaims, Node: "n1", Code: 200, Final: true, Claims: slices.Clone(all)})
	add("findings", history.Event{Op: history.AllFindings, Node: "n0", Code: 200, Final: true, Findings: findings})
	add("pool", history.Event{Op: history.AllPending, Node: "n0", Code: 200, Final: true, Claims: []httpapi.Claim{orphan}})
	add("blocks", history.Event{Op: history.AllBlocks, Node: "n0", Code: 200, Final: true, Blocks: blocks})
	return h
}

// loseMerge makes the lab end without the merge.
func (h events) loseMerge() {
	h["n0"].Claims, h["n1"].Claims, h["blocks"].Blocks = h["n0"].Claims[:3], h["n1"].Claims[:3], h["blocks"].Blocks[:3]
	h["findings"].Findings = h["findings"].Findings[:1]
	h["agreement"].Statuses[0].Claims, h["agreement"].Statuses[1].Claims = 3, 3
}

func (h events) wipe(node string, at history.Time) {
	h["wipe"] = &history.Event{Op: history.DiskLost, Node: node, Start: at, End: at}
}

func (h events) answerBob() {
	h["bob"].Code, h["bob"].Claims = 201, []httpapi.Claim{h["n0"].Claims[1]}
	h["bob"].Claims[0].Status = "stored"
}

// witness adds an observation at time 6 that got no answer and did not last,
// and a read of its finding that names a witness with the given clock.
func (h events) witness(clock int) {
	h["unanswered"] = &history.Event{Op: history.Publish, Node: "n0", Agent: "eve", Start: 50, End: 60,
		Request: &httpapi.Request{Kind: "observe", Subject: "u", Verdict: "v", At: history.Time(6).String()}}
	h["witness"] = &history.Event{Op: history.Finding, Node: "n0", Code: 200, Start: 55, End: 56, Findings: []httpapi.Finding{
		{ID: "h", Subject: "u", Verdict: "v", Count: 1, Cited: 1, Claims: 1, Witnesses: []httpapi.Witness{{Origin: "eve", ID: id(clock)}}}}}
}

// expireMerge sets a policy that keeps the newest claims, and ends the lab without the merge, whose clock is 4.
// The newest is one at time 6 that got no answer.
func (h events) expireMerge(keep int, horizon history.Time) {
	h.witness(6)
	h.loseMerge()
	h["policy"] = &history.Event{Op: history.Retained, Policy: &history.Policy{Claims: keep, Step: time.Microsecond, KeepCount: 2}}
	for i := range h["agreement"].Statuses {
		h["agreement"].Statuses[i].Horizon = horizon.String()
	}
}

// announceAgain lets every claim expire, and repeats the feed's event for one of them after a node has had them all.
func (h events) announceAgain(n int) {
	h.answerBob()
	h["merge"].Code, h["merge"].Claims[0].Status, h["orphan"].Claims[0].Copies = 201, "stored", 2
	h["level"].Before = 5
	h.witness(6)
	h["policy"] = &history.Event{Op: history.Retained, Start: late, End: late, Policy: &history.Policy{Claims: 1, Step: time.Microsecond, KeepCount: 3}}
	feed := h["feed"].Feed
	feed.Items = append(feed.Items, feed.Items[n-1])
	feed.Items[4].Seen = 2 * late
}

// fallUnder has a watch report a fall and a return after a policy has let every claim expire.
func (h events) fallUnder(keepCount int) {
	h.witness(6)
	h["policy"] = &history.Event{Op: history.Retained, Start: late, End: late, Policy: &history.Policy{Claims: 1, Step: time.Microsecond, KeepCount: keepCount}}
	h.watch(history.FeedItem{ID: "f", Count: 2}, history.FeedItem{ID: "f", Count: 1, Fell: true}, history.FeedItem{ID: "f", Count: 2})
}

func (h events) total(witnesses int) {
	policy := h["policy"].Policy
	policy.Total, policy.Witnesses = 2*policy.Claims, witnesses
}

// plainPolicy sets the policy once more, with no total.
func (h events) plainPolicy(at history.Time) {
	policy := *h["policy"].Policy
	policy.Total = 0
	h["plain policy"] = &history.Event{Op: history.Retained, Start: at, End: at, Policy: &policy}
}

// expireRelay ends the lab without the relay of a finding of two, whose first clock is 1, under a total.
func (h events) expireRelay(far history.Time) {
	h.expireMerge(1, 5)
	h.answerBob()
	h.total(8)
	h["policy"].Start, h["policy"].End = h["feed"].Start, h["feed"].Start
	h["n0"].Claims, h["n1"].Claims, h["blocks"].Blocks = h["n0"].Claims[:2], h["n1"].Claims[:2], h["blocks"].Blocks[:2]
	h["findings"].Findings[0].Claims = 2
	for i := range h["agreement"].Statuses {
		status := &h["agreement"].Statuses[i]
		status.Claims, status.FarHorizon = 2, far.String()
	}
}

func (h events) putBack(at history.Time) {
	h.wipe("n1", at)
	h["put back"] = &history.Event{Op: history.PutBack, Node: "n1", Start: at, End: at}
}

// secondOpinion lets Ann's claim be old enough to expire, but not Bob's, and has one node then count Bob alone.
func (h events) secondOpinion(connected int) {
	h["policy"] = &history.Event{Op: history.Retained, Start: late, End: late, Policy: &history.Policy{Claims: 3, Step: time.Microsecond, KeepCount: 3}}
	h.answerBob()
	h["subject"].Start, h["subject"].End, h["subject"].Findings[0].Count = 2*late, 2*late, 1
	h["findings"].Start, h["findings"].End = 3*late, 3*late
	h.cover("subject", connected, 2*late)
}

// readGone has a read of Ann's relay get 410 under a policy, after all nodes held both witnesses.
func (h events) readGone(keepCount int) {
	h.witness(6)
	h["policy"] = &history.Event{Op: history.Retained, Start: late, End: late, Policy: &history.Policy{Claims: 1, Step: time.Microsecond, KeepCount: keepCount}}
	h.answerBob()
	h["read"].Start, h["read"].End, h["read"].Code, h["read"].Claims = 2*late, 2*late, 410, nil
}

// readVoided voids Ann's claim after the audit, and has a read of its relay give a cause.
func (h events) readVoided(by string) {
	h["void"] = &history.Event{Op: history.Voided, Node: "n1", Agent: "ann", Since: 1, Before: 2, Start: late, End: late}
	h["read"].Start, h["read"].End = late, late
	h["read"].Claims[0].Retracted, h["read"].Claims[0].WithdrawnBy = true, by
}

// late is well after every call of the sound history.
const late = history.Time(50_000)

// readLate moves the read that misses Ann's claim to after its acknowledgement, and takes away what else would forbid that.
func (h events) readLate() {
	h["early read"].Start, h["early read"].End = late, late
	delete(h, "level")
}

func (h events) cover(call string, connected int, syncedAt history.Time) {
	h[call].Covers = &httpapi.Coverage{Connected: connected, Roster: 2, SyncedAt: int64(syncedAt)}
}

func (h events) skew(by time.Duration) {
	h["skew"] = &history.Event{Op: history.Skewed, Node: "n0", Skew: by, Start: -10e6, End: -10e6}
}

func (h events) slew(by time.Duration) {
	h["slew"] = &history.Event{Op: history.Slewed, Node: "n0", Skew: by, Start: -200e6, End: -200e6}
}

// watch adds a watch at a count of 2 that lasts to the end.
func (h events) watch(items ...history.FeedItem) {
	for i := range items {
		items[i].Seen = late
	}
	h["watch"] = &history.Event{Op: history.Watched, Node: "n0", Feed: &history.Feed{Stream: 9, MinCount: 2, Items: items, Drained: true}}
}

func TestDoctoredHistories(t *testing.T) {
	const kept = checker.Promise("")
	audit := sound()["agreement"].Start
	for name, c := range map[string]struct {
		broken checker.Promise
		doctor func(events)
	}{
		"as it is":                         {kept, func(events) {}},
		"a 202 lost with its disk":         {kept, func(h events) { h.loseMerge(); h.wipe("n1", audit) }},
		"a pool lost with its disk":        {kept, func(h events) { delete(h, "pool"); h.wipe("n0", audit) }},
		"a read refused openly":            {kept, func(h events) { h["read"].Code, h["read"].Claims = 503, nil }},
		"an unanswered witness, then lost": {kept, func(h events) { h.witness(6) }},
		"a witness that nobody sent":       {checker.Counts, func(h events) { h.witness(7) }},
		"a witness under another id":       {checker.Counts, func(h events) { h["roots"].Roots.Witnesses[0].ID = id(1)[:17] + id(2)[17:] }},
		"a 202 lost in a crash":            {checker.Survives, events.loseMerge},
		"a 202 lost after a wipe":          {checker.Survives, func(h events) { h.loseMerge(); h.wipe("n1", 1) }},
		"a changed body":                   {checker.Survives, func(h events) { h["n1"].Claims[0].Body = "c" }},
		"a hash of other content":          {checker.Survives, func(h events) { h["blocks"].Blocks[0].Hash = id(2)[17:] }},
		"a claim that nobody sent":         {checker.Survives, func(h events) { delete(h, "orphan") }},
		"a dropped body comes back":        {checker.AncestorsFirst, func(h events) { h["read"].Claims[0].Body = "b" }},
		"a relay changes the verdict":      {checker.AncestorsFirst, func(h events) { h["read"].Claims[0].Verdict = "w" }},
		"a child announced first":          {checker.AncestorsFirst, func(h events) { slices.Reverse(h["feed"].Feed.Items) }},
		"a child without its parent":       {checker.AncestorsFirst, func(h events) { h["early read"].Other = id(3) }},
		"a pending claim counted":          {checker.AncestorsFirst, func(h events) { h["orphan"].Claims[0].Count = new(1) }},
		"an echo counted":                  {checker.Counts, func(h events) { h["read"].Claims[0].Count = new(2) }},
		"a count too low":                  {checker.Counts, func(h events) { h["n1"].Claims[3].Count = new(1) }},
		"a finding too high":               {checker.Counts, func(h events) { h["subject"].Findings[0].Count = 3 }},
		"a finding too low":                {checker.Counts, func(h events) { h["findings"].Findings[0].Count = 1 }},
		"a finding left out":               {checker.Counts, func(h events) { h["findings"].Findings = h["findings"].Findings[1:] }},
		"two ids for one finding":          {checker.Counts, func(h events) { h["read"].Claims[0].Finding = "x" }},
		"a relay as a witness":             {checker.Counts, func(h events) { h["roots"].Roots.Witnesses[0] = httpapi.Witness{Origin: "cy", ID: id(3)} }},
		"a wrong comparison":               {checker.Counts, func(h events) { h["compare"].Comparison.Relation = "independent" }},
		"a revoked origin counted": {checker.Counts, func(h events) {
			h["revoked"] = &history.Event{Op: history.Revoked, Node: "n0", Agent: "bob", Start: audit, End: audit}
		}},
		"a 201 lost with one disk": {checker.Survives, func(h events) {
			h["merge"].Code, h["merge"].Claims[0].Status = 201, "stored"
			h.loseMerge()
			h.wipe("n1", audit)
		}},
		"pending for no reason":              {checker.OrphansWait, func(h events) { h["orphan"].Claims[0].Missing = nil }},
		"pending while the index is rebuilt": {kept, func(h events) { h["orphan"].Claims[0].Missing = nil; h.cover("orphan", 1, 0) }},
		"an orphan dropped":                  {checker.OrphansWait, func(h events) { delete(h, "pool") }},
		"a claim re-rooted":                  {checker.OrphansWait, func(h events) { h["read"].Claims[0].Parents = nil }},
		"an orphan never freed": {checker.OrphansWait, func(h events) {
			h["merge"].Claims[0] = pendingMerge(h)
			h["pool"].Claims = append(h["pool"].Claims, pendingMerge(h))
			h.loseMerge()
		}},
		"a refused claim held":               {checker.OrphansWait, func(h events) { h["merge"].Code, h["merge"].Claims = 409, nil }},
		"digests differ":                     {checker.Converges, func(h events) { h["agreement"].Statuses[1].Digest = "e" }},
		"equal digests that lie":             {checker.Converges, func(h events) { h["n1"].Claims = h["n1"].Claims[:3] }},
		"agreement comes late":               {checker.Converges, func(h events) { h["agreement"].End = audit.Add(61 * time.Second) }},
		"no audit":                           {checker.Converges, func(h events) { delete(h, "agreement") }},
		"an answer from old data":            {checker.CatchesUp, func(h events) { h["read"].Code, h["read"].Claims = 404, nil }},
		"a count from old data":              {checker.CatchesUp, func(h events) { h["subject"].Findings[0].Claims = 1 }},
		"a full answer from before an ack":   {kept, func(h events) { h.cover("early read", 2, h["ann"].Start) }},
		"a full answer that lacks an ack":    {checker.Covers, func(h events) { h.readLate(); h.cover("early read", 2, h["early read"].Start) }},
		"a partial answer that lacks an ack": {kept, func(h events) { h.readLate(); h.cover("early read", 1, h["early read"].Start) }},
		"a full answer that lacks a wiped node's 201": {checker.Covers, func(h events) {
			h.readLate()
			h.cover("early read", 2, h["early read"].Start)
			h.wipe("n0", h["ann"].End+1)
		}},
		"a full count that lacks an ack": {checker.Covers, func(h events) {
			delete(h, "level")
			h["subject"].Start, h["subject"].End = late, late
			h["subject"].Findings[0].Claims = 2
			h["subject"].Findings[0].Count, h["subject"].Findings[0].Cited = 1, 1
			h.answerBob()
			h.cover("subject", 2, late)
		}},
		"a synced_at 4 s old":                {kept, func(h events) { h.cover("read", 1, h["read"].Start.Add(-4*time.Second)) }},
		"a synced_at 6 s old":                {checker.Covers, func(h events) { h.cover("read", 1, h["read"].Start.Add(-6*time.Second)) }},
		"a synced_at yet to come":            {checker.Covers, func(h events) { h.cover("read", 1, h["read"].End.Add(time.Second)) }},
		"a synced_at on a slow clock":        {kept, func(h events) { h.skew(-time.Hour); h.cover("read", 2, h["read"].Start.Add(-time.Hour)) }},
		"an old synced_at on a slow clock":   {checker.Covers, func(h events) { h.skew(-time.Hour); h.cover("read", 2, h["read"].Start.Add(-time.Hour-6*time.Second)) }},
		"a synced_at on a slewed clock":      {kept, func(h events) { h.slew(-9 * time.Second); h.cover("read", 2, h["read"].Start.Add(-9*time.Second)) }},
		"an old synced_at on a slewed clock": {checker.Covers, func(h events) { h.slew(9 * time.Second); h.cover("read", 2, h["read"].Start) }},
		"a slewed clock hides an ack": {checker.Covers, func(h events) {
			h.readLate()
			h.slew(-9 * time.Second)
			h["slew"].Node = "n1"
			h.cover("early read", 2, late.Add(-9*time.Second))
		}},
		"a pending claim with two copies, lost with one disk": {checker.OrphansWait, func(h events) {
			h["orphan"].Claims[0].Copies = 2
			delete(h, "pool")
			h.wipe("n0", audit)
		}},
		"a watch":           {kept, func(h events) { h.watch(history.FeedItem{ID: "f", Count: 2}) }},
		"a rise left out":   {checker.Falls, func(h events) { h.watch() }},
		"a rise told twice": {checker.Falls, func(h events) { h.watch(history.FeedItem{ID: "f", Count: 2}, history.FeedItem{ID: "f", Count: 2}) }},
		"a pager's last word that is wrong": {checker.Falls, func(h events) {
			h.watch(history.FeedItem{ID: "f", Count: 2}, history.FeedItem{ID: "f", Count: 1, Fell: true})
			h["watch"].Feed.Paged = true
		}},
		"a pager's regression with no resolve": {checker.Falls, func(h events) {
			h.watch(history.FeedItem{ID: "f", Count: 2}, history.FeedItem{ID: "f", Count: 2, Fell: true}, history.FeedItem{ID: "f", Count: 2})
			h["watch"].Feed.Paged = true
		}},
		"a fall with no cause": {checker.Falls, func(h events) {
			h.watch(history.FeedItem{ID: "f", Count: 2}, history.FeedItem{ID: "f", Count: 1, Fell: true}, history.FeedItem{ID: "f", Count: 2})
		}},
		"a fall by expiry":                            {kept, func(h events) { h.fallUnder(3) }},
		"a fall by expiry of what is pinned":          {checker.Falls, func(h events) { h.fallUnder(2) }},
		"two counts at full connected":                {checker.Covers, func(h events) { h.secondOpinion(2) }},
		"two counts on a node that covers less":       {kept, func(h events) { h.secondOpinion(1) }},
		"two counts, with a wipe between":             {checker.Covers, func(h events) { h.secondOpinion(2); h.wipe("n1", 5*late/2) }},
		"two counts, after an old disk":               {checker.Covers, func(h events) { h.secondOpinion(2); h.putBack(3 * late / 2) }},
		"two counts, with an old disk between":        {kept, func(h events) { h.secondOpinion(2); h.putBack(5 * late / 2) }},
		"a claim that the policy lets go":             {kept, func(h events) { h.expireMerge(1, 5) }},
		"a claim lost after the horizon":              {checker.Survives, func(h events) { h.expireMerge(1, 4) }},
		"a horizon that keeps too few":                {checker.Keeps, func(h events) { h.expireMerge(2, 5) }},
		"a 410 for an expired claim":                  {kept, func(h events) { h.readGone(3) }},
		"a 410 for a claim that only a total lets go": {kept, func(h events) { h.readGone(2); h.total(8); h["far"] = &history.Event{Op: history.Far, Before: 4} }},
		"a 410 after every far horizon":               {checker.Keeps, func(h events) { h.readGone(2); h.total(8) }},
		"a 410 under a total that was ended":          {kept, func(h events) { h.readGone(2); h.total(8); h.plainPolicy(3 * late) }},
		"a pinned claim lost under a second policy":   {checker.Survives, func(h events) { h.expireRelay(1); h.plainPolicy(h["policy"].Start - 1) }},
		"a far horizon that leaves too few":           {checker.Keeps, func(h events) { h.expireRelay(4); h["policy"].Policy.Total = 8 }},
		"a far horizon after the horizon":             {checker.Keeps, func(h events) { h.expireRelay(6) }},
		"a claim lost before the far horizon":         {kept, func(h events) { h.expireRelay(4) }},
		"a pinned claim lost after the far horizon":   {checker.Survives, func(h events) { h.expireRelay(1) }},
		"a count that a total lowers":                 {kept, func(h events) { h.secondOpinion(2); h.total(1) }},
		"a count that falls below the witnesses":      {checker.Covers, func(h events) { h.secondOpinion(2); h.total(2) }},
		"a 410 for a pinned claim":                    {checker.Keeps, func(h events) { h.readGone(2) }},
		"a parent that comes again with no new child": {checker.Keeps, func(h events) { h.announceAgain(3) }},
		"a parent that comes again for a late child":  {kept, func(h events) { h.announceAgain(3); h["feed"].Feed.Items[3].Seen = 2 * late }},
		"a parent that comes again after a lost disk": {checker.Keeps, func(h events) { h.announceAgain(3); h.wipe("n0", late) }},
		"a parent that comes again, beside a claim that had one copy": {checker.Keeps, func(h events) {
			h.announceAgain(3)
			h["orphan"].Claims[0].Copies = 1
		}},
		"a parent that comes again and again for a pending child": {checker.Keeps, func(h events) {
			h["orphan"].Request.Kind, h["orphan"].Request.Parents = "derive", []string{id(3), id(9)}
			h.announceAgain(3)
			h["feed"].Feed.Items = append(h["feed"].Feed.Items, slices.Repeat(h["feed"].Feed.Items[4:], 8)...)
		}},
		"a parent that comes again, whose child had one copy": {kept, func(h events) {
			h.announceAgain(3)
			h["merge"].Code, h["merge"].Claims[0].Status = 202, "local"
		}},
		"a parent that comes again and again": {checker.Keeps, func(h events) {
			h.announceAgain(3)
			feed := h["feed"].Feed
			feed.Items[3].Seen = 2 * late
			feed.Items = append(feed.Items, slices.Repeat(feed.Items[4:], 8)...)
		}},
		"a stranded claim with no policy": {checker.Keeps, func(h events) {
			h["read"].ID, h["read"].Code, h["read"].Claims, h["read"].Note = id(10), 410, nil, httpapi.ParentExpired
		}},
		"a 410 with no policy":           {checker.Keeps, func(h events) { h["read"].Code, h["read"].Claims = 410, nil }},
		"a reply with no headers":        {checker.Interface, func(h events) { h["read"].Covers = &httpapi.Coverage{} }},
		"retracted with no cause":        {checker.Counts, func(h events) { h["read"].Claims[0].Retracted = true }},
		"a borrowed derivation stands":   {checker.Counts, func(h events) { h["merge"].Claims[0].Stands = new(true) }},
		"an observation does not stand":  {checker.Counts, func(h events) { h["ann"].Claims[0].Stands = new(false) }},
		"nothing says whether it stands": {checker.Explains, func(h events) { h["ann"].Claims[0].Stands = nil }},
		"nothing says why not":           {checker.Explains, func(h events) { h["merge"].Claims[0].Why = "" }},
		"an about that is not shown":     {checker.Survives, func(h events) { h["merge"].Request.About = []string{id(8)} }},
		"a void that is spreading":       {kept, func(h events) { h.readVoided("void") }},
		"a void called a retraction":     {checker.Counts, func(h events) { h.readVoided("retraction") }},
		"an observation loses its roots": {checker.Counts, func(h events) { h.readVoided("roots") }},
		"withdrawn by nothing":           {checker.Explains, func(h events) { h.readVoided("") }},
		"resolved by nobody":             {checker.Counts, func(h events) { h["subject"].Findings[0].ResolvedAt = late.String() }},
		"fewer open with no resolve":     {checker.Counts, func(h events) { h["subject"].Findings[0].OpenCount = new(1) }},
		"an open finding left out":       {checker.Counts, func(h events) { h["open"] = &history.Event{Op: history.AllOpen, Node: "n0", Code: 200, Final: true} }},
		"too few roots standing":         {checker.Counts, func(h events) { h["roots"].Roots.Standing = 1 }},
		"too few nodes":                  {checker.Counts, func(h events) { h["findings"].Findings[0].Nodes = 1 }},
		"a stream that ends each time that it is resumed": {checker.Interface, func(h events) {
			for i := range 10 {
				h[fmt.Sprint("resume ", i)] = &history.Event{Op: history.Followed, Node: "n1", Start: late, End: late, Feed: &history.Feed{First: 4}}
			}
		}},
		"a gap in the feed": {checker.Interface, func(h events) { h["feed"].Feed.Items = h["feed"].Feed.Items[:3] }},
		"a server error":    {checker.Interface, func(h events) { h["roots"].Code = 500 }},
	} {
		t.Run(name, func(t *testing.T) {
			h := sound()
			c.doctor(h)
			report := check(t, h)
			if c.broken == kept && len(report.Violations) > 0 || c.broken != kept && (report.Violations[c.broken] == 0 || len(report.Violations) > 1) {
				t.Errorf("want only %q broken, got\n%v", c.broken, report)
			}
		})
	}
}

// Ann's node is slow, so her claim is left out, and the relay and the merge that descend from it. Bob's is not.
func TestDelaysLeaveOutASlowNodesDescendants(t *testing.T) {
	h := sound()
	h["slow"] = &history.Event{Op: history.Slow, Node: "n0", Start: h["ann"].Start, End: late}
	if w := check(t, h).Phases[0]; w.Stored+w.Local+w.Pending != 0 || w.Failed != 1 {
		t.Errorf("got %+v, want only Bob's publish", w)
	}
}

func TestRefusalsLeaveOutANodeOnlyWhileItIsAway(t *testing.T) {
	h := sound()
	h["away"] = &history.Event{Op: history.Away, Node: "n0", Start: late, End: 2 * late}
	for _, node := range []string{"n0", "n1"} {
		for _, at := range []history.Time{late - 20, late - 5, late + 5, 2*late + 1} {
			h[fmt.Sprint(node, at)] = &history.Event{Op: history.Read, Node: node, ID: id(1), Code: 503, Start: at, End: at + 10}
		}
	}
	if w := check(t, h).Phases[0]; w.ReadsRefused != 6 {
		t.Errorf("got %+v, want all four refusals of n1, and the first and last of n0", w)
	}
}

func pendingMerge(h events) httpapi.Claim {
	c := h["merge"].Claims[0]
	c.Status, c.Missing, c.Count, c.Finding = "pending", []string{id(2)}, nil, ""
	return c
}

func check(t *testing.T, h events) *checker.Report {
	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	recorder, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range h {
		recorder.Record(*e)
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	report, err := checker.Check(history.File(path), checker.Options{AgreeWithin: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	return report
}
