package checker

import (
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

func (k *checker) judgePublish(v view) {
	c := k.bySignature[signature{v.Agent, parseTime(v.Request.At)}]
	k.timePublish(c, v.Event)
	switch {
	case v.Code == http.StatusInsufficientStorage:
	case v.Code == http.StatusUnprocessableEntity && (len(k.skewed[v.Node]) > 0 || len(k.skewed) > 1) && strings.Contains(v.Note, "minutes ahead"):
		// `at` was ahead of its clock, or of the lab's.
	case v.Code == http.StatusUnprocessableEntity && c.misplaced():
	case v.Code == http.StatusUnprocessableEntity && v.mayNeedItsFix(c):
	case v.Code == http.StatusGone && v.overtakenAfterRefill(c):
	case v.Code == http.StatusGone:
		citesOld := slices.ContainsFunc(v.Request.Parents, func(id string) bool { return v.mayBeBeforeHorizon(clockOf(id)) })
		if !citesOld && !v.mayBeBeforeHorizon(c.at) && !v.mayBeOutOfReach(c) {
			k.fail(Keeps, v.Event, "410 for %s, though no horizon can have passed its time or its parents", asJSON(v.Request))
		}
	case v.Code == http.StatusConflict:
		if !c.unfounded && !slices.ContainsFunc(c.parents, func(p *claim) bool { return !v.ownAck(p) }) {
			k.fail(Survives, v.Event, "refused for missing parents, though it acknowledged them all: %v", v.Request.Parents)
		}
	case k.judgeCode(v, http.StatusCreated, http.StatusAccepted):
		shown := v.Claims[0]
		if (v.Code == http.StatusCreated) != (shown.Status == httpapi.Stored) || shown.Status == httpapi.Accepted {
			k.fail(Interface, v.Event, "%d with status %q", v.Code, shown.Status)
		}
		// The token is checked as the call begins, and its headers may be from when it ends.
		if began := (view{model: v.model, Event: v.Event}); !began.mayCount(v.Agent) {
			k.fail(Interface, v.Event, "%s published after its revocation", v.Agent)
		}
		if !c.unfounded && c.misplaced() && v.ownAck(c.parents[0]) {
			k.fail(Interface, v.Event, "took a %s of %s, which may not be its parent", c.request.Kind, c.parents[0].id)
		}
		k.judgeClaim(v, c, shown)
		if c.movable && len(c.request.Parents) == 0 && c.clock > c.at && len(c.acks) > 1 {
			k.count("moved claim sent again")
		}
		if !c.unfounded && shown.Status != httpapi.Pending {
			v.alsoHeld = func(other *claim) bool { return other == c }
			v.notePinned(c.finding, 0)
		}
	}
}

func (k *checker) judgeRead(v view) {
	if !k.judgeCode(v, http.StatusOK, http.StatusAccepted, http.StatusNotFound, http.StatusGone) {
		return
	}
	c := k.byID[v.ID]
	if c == nil {
		if v.Code != http.StatusNotFound {
			k.fail(Survives, v.Event, "%d for %s, which nobody published", v.Code, v.ID)
		}
		return
	}
	if v.Code/100 == 2 {
		if want := map[int]string{200: httpapi.Accepted, 202: httpapi.Pending}[v.Code]; v.Claims[0].Status != want {
			k.fail(Interface, v.Event, "%d with status %q", v.Code, v.Claims[0].Status)
		}
		k.judgeClaim(v, c, v.Claims[0])
	}
	if v.isStranded() { // the rest judges it as the 202 that it stands for
		k.judgeStranded(v, c)
		pending := *v.Event
		pending.Code, v.Event = http.StatusAccepted, &pending
	}
	switch {
	case v.Code == http.StatusOK:
	case v.Other != "" && (v.Final || !v.mayHaveExpired(v.byID[v.Other])):
		k.fail(AncestorsFirst, v.Event, "%d for %s, just after showing its child %s as accepted", v.Code, c.id, v.Other)
	case v.Final && c.held():
		k.fail(Converges, v.Event, "%d for %s, which %s holds", v.Code, c.id, c.listedBy[0])
	case v.mayHaveExpired(c):
	case v.Code == http.StatusGone && c.expires > v.End:
		k.fail(Keeps, v.Event, "410 for %s, which no horizon can have passed", c.id)
	case c.expires <= v.End && c.lasts <= v.Start:
		k.fail(Keeps, v.Event, "%d for %s, which the policy keeps for good", v.Code, c.id)
	case v.ownAck(c):
		k.fail(Survives, v.Event, "%d for %s, which it acknowledged", v.Code, c.id)
	case c.everywhere <= v.Start:
		k.fail(CatchesUp, v.Event, "%d for %s, which every node held at %v", v.Code, c.id, c.everywhere)
	case v.covers(c):
		k.fail(Covers, v.Event, "%d for %s, which %s acknowledged: %+v", v.Code, c.id, c.node, c.acks)
	case v.Code == http.StatusNotFound && v.ownsUpTo(c, httpapi.Pending):
		k.fail(OrphansWait, v.Event, "404 for %s, which it took as pending", c.id)
	}
}

// sentAs returns the request behind a claim in a list, or nil if there is none.
func (k *checker) sentAs(v view, shown httpapi.Claim) *claim {
	c := k.byID[shown.ID]
	if c == nil {
		c = k.bySignature[signature{shown.Agent, parseTime(shown.At)}]
	}
	if c == nil && !k.Others {
		k.fail(Survives, v.Event, "shows a claim that nobody sent: %s", asJSON(shown))
	}
	return c
}

// judgeClaim holds what a node showed against what was sent as c.
func (k *checker) judgeClaim(v view, c *claim, shown httpapi.Claim) {
	if c == nil {
		return
	}
	if shown.ID != c.id || clockOf(shown.ID) != c.clock {
		k.fail(Survives, v.Event, "id %s for a claim that has id %s and clock %016x", shown.ID, c.id, int64(c.clock))
	}
	if c.lifted != 0 {
		k.judgeLifted(v, c)
	}
	switch {
	case shown.Status == httpapi.Pending:
		k.judgePending(v, c, shown)
	case shown.Kind != c.request.Kind || !slices.Equal(distinct(shown.Parents), distinct(c.request.Parents)):
		k.fail(OrphansWait, v.Event, "re-rooted: sent %s, shown %s", asJSON(c.request), asJSON(shown))
	case c.unfounded:
		k.fail(AncestorsFirst, v.Event, "accepted %s, which has an ancestor that never existed", c.id)
	default:
		k.judgeAccepted(v, c, shown)
	}
}

func (k *checker) judgePending(v view, c *claim, shown httpapi.Claim) {
	if shown.Count != nil || shown.Finding != "" {
		k.fail(AncestorsFirst, v.Event, "a pending claim has a count or a finding: %s", asJSON(shown))
	}
	rebuilding := v.Op == history.Publish && v.Covers != nil && v.Covers.SyncedAt == 0 // its index, which is all that it can wait for then
	if len(shown.Missing) == 0 && !rebuilding {
		k.fail(OrphansWait, v.Event, "%s is pending and waits for nothing", c.id)
	}
	for _, id := range shown.Missing {
		cites := func(a *claim) bool { return slices.Contains(a.request.Parents, id) }
		if !cites(c) && !slices.ContainsFunc(beneath(c), cites) {
			k.fail(OrphansWait, v.Event, "%s waits for %s, which is no ancestor", c.id, id)
		}
	}
}

func (k *checker) judgeAccepted(v view, c *claim, shown httpapi.Claim) {
	if v.Final && !c.held() {
		k.fail(Converges, v.Event, "holds %s, which the nodes listed in full do not", c.id)
	}
	switch {
	case shown.Count != nil:
		k.judgeCount(v, c, *shown.Count)
	case v.Op != history.Publish: // a node that is catching up leaves it out of an acknowledgement
		k.fail(Counts, v.Event, "%s has no count", c.id)
	}
	k.judgeFindingID(v, c.finding, shown.Finding)
	if shown.Count != nil && c.request.Kind != httpapi.Retract && !c.misplaced() {
		k.judgeWithdrawn(v, c, shown)
	}
	if c.request.Kind == httpapi.Retract || c.request.Kind == httpapi.Resolve {
		if shown.Agent != c.agent || parseTime(shown.At) != c.at || shown.Body != c.request.Body {
			k.fail(Survives, v.Event, "fields changed: got %s, sent %s", asJSON(shown), asJSON(c.request))
		}
		return
	}
	if c.states() {
		k.judgeStands(v, c, shown)
	}

	shown.Status, shown.Count, shown.Finding, shown.Copies, shown.Retracted = "", nil, "", 0, false
	shown.WithdrawnBy, shown.Stands, shown.Why, shown.About = "", nil, "", distinct(shown.About)
	shown.At, shown.ObservedAt = parseTime(shown.At).String(), parseTime(shown.ObservedAt).String()
	shown.Parents, shown.DerivedFrom = distinct(shown.Parents), distinct(shown.DerivedFrom)
	if want := resolve(c); !reflect.DeepEqual(shown, want) {
		promise := Survives
		if c.request.Kind == httpapi.Relay {
			promise = AncestorsFirst
		}
		k.fail(promise, v.Event, "fields changed: got %s, want %s", asJSON(shown), asJSON(want))
	}
}

func (k *checker) judgeCount(v view, c *claim, count int) {
	if fits := func(v view) bool { return v.count(c).has(count) }; !fits(v) {
		k.fail(v.blame(Counts, fits), v.Event, "%s has count %d, and a walk gives %v", c.id, count, v.count(c))
	}
}

func (k *checker) judgeRoots(v view) {
	c := k.byID[v.ID]
	roots := observations(beneath(c))
	k.judgeCount(v, c, v.Roots.Count)
	if v.Roots.Roots != len(roots) {
		k.fail(Counts, v.Event, "%s has %d roots, and a walk gives %d", c.id, v.Roots.Roots, len(roots))
	}
	fits := func(v view) bool {
		return v.standingRoots(roots).has(v.Roots.Standing)
	}
	if !fits(v) {
		k.fail(v.blame(Counts, fits), v.Event, "%s has standing %d, and a walk gives %v", c.id, v.Roots.Standing, v.standingRoots(roots))
	}
	k.judgeWitnesses(v, v.Roots.Witnesses, v.Roots.Count, roots)
}

// judgeWitnesses wants count witnesses of different origins, each one of the candidates.
func (k *checker) judgeWitnesses(v view, witnesses []httpapi.Witness, count int, candidates []*claim) {
	origins := map[string]bool{}
	for _, w := range witnesses {
		origins[w.Origin] = true
		// The clock finds a claim whose id no client learnt: its reply never came, and it was then lost with its disk.
		named := func(c *claim) bool {
			return c.agent == w.Origin && (c.id == w.ID || c.id == "" && c.clock == clockOf(w.ID))
		}
		if !v.mayCount(w.Origin) || !slices.ContainsFunc(candidates, named) {
			k.fail(Counts, v.Event, "%v is no witness of %s", w, v.ID)
		}
	}
	if len(witnesses) != count || len(origins) != count {
		k.fail(Counts, v.Event, "%s has count %d, and %d witnesses of %d origins", v.ID, count, len(witnesses), len(origins))
	}
}

func (k *checker) judgeComparison(v view) {
	a, b := k.byID[v.ID], k.byID[v.Other]
	// The workload's revocations do not overlap, so a node is in one of these two states.
	if want := compare(a, b, v.mustCount); *v.Comparison != want && *v.Comparison != compare(a, b, v.mayCount) {
		k.fail(Counts, v.Event, "a=%s b=%s gives %+v, and a walk gives %+v", a.id, b.id, *v.Comparison, want)
	}
}

func asJSON(value any) []byte {
	text, _ := json.Marshal(value) // it was decoded from JSON
	return text
}
