package mcp

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

const explainDescription = `Say why a finding or a claim has its count. Use it before you escalate or rely on one.
Gives the witnesses with their evidence, any evidence that several of them share (a sign that they were not independent), those who retracted, were revoked, copied another's run or have since given another verdict, how many messages were mere echoes, and the subject's other verdicts. For a claim id it also gives that claim in full. A long answer comes in pages.`

type explainInput struct {
	ID    string `json:"id" jsonschema:"A finding id or a claim id, as another tool returned it."`
	After string `json:"after,omitempty" jsonschema:"The next value of the page before."`
	staleInput
}

type explainAnswer struct {
	tally
	grouping
	Claim          *shownClaim      `json:"claim,omitempty"`
	ClaimCount     *int             `json:"claim_count,omitempty" jsonschema:"The different observers at or beneath the claim. The witnesses are then these."`
	Standing       int              `json:"standing" jsonschema:"The witnesses whose observations have not been withdrawn."`
	OwnEvidence    int              `json:"own_evidence" jsonschema:"The witnesses that gave some evidence which no earlier one gave."`
	Witnesses      []shownClaim     `json:"witnesses"`
	LeftOut        int              `json:"witnesses_left_out,omitempty"`
	SeenSince      []shownClaim     `json:"seen_since,omitempty" jsonschema:"The latest claim of each agent that its resolve does not cover. One may be from before the resolve."`
	Resolve        *shownClaim      `json:"resolve,omitempty"`
	Joined         *joinedWitnesses `json:"joined,omitempty"`
	Concerning     []rival          `json:"concerning,omitempty" jsonschema:"Findings about it, such as tested patches."`
	SharedEvidence []sharedEvidence `json:"shared_evidence"`
	Uncounted      []uncounted      `json:"uncounted" jsonschema:"Agents that made the statement and do not count."`
	Changed        []changed        `json:"changed" jsonschema:"Witnesses that have since given the subject an unrelated verdict. They still count, and both may hold."`
	Similar        []rival          `json:"similar" jsonschema:"Findings whose subject differs only in letter case or spelling."`
	More           bool             `json:"more,omitempty" jsonschema:"Some list was cut. Counts never are."`
	Claims         []shownClaim     `json:"claims,omitempty" jsonschema:"For a finding without witnesses, claims that make the statement."`
	Next           string           `json:"next,omitempty" jsonschema:"Pass it as after to get more of the lists, and of the claim's body and evidence."`
	Lab            lab              `json:"lab"`

	copies, unsure    bool // see dependence
	concerningPartial bool
}

// joinedWitnesses is what a group has beyond the finding's own witnesses.
type joinedWitnesses struct {
	OtherWitnesses []shownClaim     `json:"other_witnesses"`
	OwnEvidence    *int             `json:"own_evidence,omitempty"`
	SharedEvidence []sharedEvidence `json:"shared_evidence,omitempty"`
	Uncounted      []uncounted      `json:"uncounted,omitempty"`
}

func joinedWitnessesOf(e client.Explanation, w *window, x extent) *joinedWitnesses {
	if e.Joined == nil {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(e.Joined.Witnesses), func(t client.Testimony) bool { return t.Subject == e.Finding.Subject })
	return &joinedWitnesses{
		showWitnesses(within(w, others, originOf), x), e.Joined.OwnEvidence, showShared(e.Joined.SharedEvidence, w, x), showUncounted(e.Joined.Uncounted, w, x),
	}
}

type sharedEvidence struct {
	Origins   []string `json:"origins"`
	Withheld  bool     `json:"withheld,omitempty"`
	Untrusted evidence `json:"untrusted"`
}

type uncounted struct {
	client.Witness
	Reason    client.Reason `json:"reason" jsonschema:"retracted, voided, revoked, copied, borrowed, too_many_runs or roots_withdrawn."`
	CopyOf    string        `json:"copy_of,omitempty" jsonschema:"The agent whose run it copies."`
	Untrusted statement     `json:"untrusted"`
}

type changed struct {
	client.Witness
	Finding   string    `json:"finding"`
	Untrusted statement `json:"untrusted"`
}

func (s *server) explain(ctx context.Context, in explainInput) (explainAnswer, error) {
	id, _, err := pasted.ID(in.ID)
	if err != nil {
		return explainAnswer{}, err
	}
	from, err := parsePlace(in.After)
	if err != nil {
		return explainAnswer{}, err
	}
	r, err := s.read(ctx, in.staleInput)
	if err != nil {
		return explainAnswer{}, err
	}
	e, err := r.explain(ctx, id, 0)
	if err != nil {
		return explainAnswer{}, err
	}
	claims, err := claimsIfUnobserved(ctx, r, e)
	var w *window
	out := largestPage(func(size int, x extent) explainAnswer {
		w = newWindow(from.passed, size)
		a := explainAnswerOf(e, w, x)
		a.Claims, a.Lab = showClaims(claims, x), r.lab()
		return a
	})
	if w.from != from {
		return explainAnswer{}, errMoved
	}
	s.shown.add(out.Finding, slices.Concat(out.Witnesses, out.SeenSince, out.Claims)...)
	if out.Joined != nil {
		s.shown.add(out.Finding, out.Joined.OtherWitnesses...)
	}
	if out.Claim != nil {
		s.shown.add(out.Finding, *out.Claim)
	}
	return out, err
}

// largestPage cuts texts shorter than usual only if even one item of each list is too much.
func largestPage(build func(size int, x extent) explainAnswer) explainAnswer {
	for size := detailed.claims; size > 1; size = size * 3 / 4 {
		if a := build(size, detailed); fits(a) {
			return a
		}
	}
	return fit(detailed, func(x extent) explainAnswer { return build(1, x) })
}

// A window is the items that a page shows of each of its lists. more is set once a list has gone on beyond it.
type window struct {
	from, to place
	size     int
	more     bool
}

func newWindow(passed uint32, size int) *window {
	return &window{from: place{passed: passed}, to: place{passed: passed + uint32(size)}, size: size}
}

func within[T any](w *window, items []T, key func(T) string) []T {
	before, through := first(items, int(w.from.passed)), first(items, int(w.from.passed)+w.size)
	for i, item := range through {
		if w.to.note(key(item)); i < len(before) {
			w.from.note(key(item))
		}
	}
	w.more = w.more || len(through) < len(items)
	return through[len(before):]
}

func originOf(w client.Testimony) string { return w.Origin }

func idOf(f client.Finding) string { return f.ID }

func evidenceKey(e client.Evidence) string { return e.SHA256 + e.URI }

// bodyPart is how many characters of the explained claim's body count as one item of a list.
const bodyPart = 400

// showPart shows the part of a claim's body and evidence that lies in a window.
func showPart(c client.Claim, w *window, x extent) shownClaim {
	parts := slices.Collect(slices.Chunk([]rune(c.Body), bodyPart))
	c.Evidence, x.evidence, x.text = within(w, c.Evidence, evidenceKey), w.size, x.name*claim.MaxURI/claim.MaxSubject
	shown := show(c, x)
	shown.Untrusted.Body = string(slices.Concat(within(w, parts, func(part []rune) string { return string(part) })...))
	return shown
}

func showShared(all []client.SharedEvidence, w *window, x extent) []sharedEvidence {
	return showFirst(within(w, all, func(s client.SharedEvidence) string { return evidenceKey(s.Evidence) }), w.size, func(s client.SharedEvidence) sharedEvidence {
		return sharedEvidence{first(s.Origins, detailed.claims), s.Withheld, evidence{terminal.Cut(s.URI, x.text), s.SHA256}}
	})
}

func showUncounted(all []client.Uncounted, w *window, x extent) []uncounted {
	return showFirst(within(w, all, func(u client.Uncounted) string { return u.Origin }), w.size, func(u client.Uncounted) uncounted {
		return uncounted{u.Witness, u.Reason, u.CopyOf, x.cut(statement{Body: terminal.Cut(u.Body, brief.text)})}
	})
}

func explainAnswerOf(e client.Explanation, w *window, x extent) explainAnswer {
	out := explainAnswer{tally: tallyOf(e, x), Standing: e.Standing, OwnEvidence: e.OwnEvidence, Witnesses: showWitnesses(within(w, e.Witnesses, originOf), x)}
	out.copies, out.unsure = dependence(e)
	out.SeenSince = showWitnesses(within(w, e.SeenSince, originOf), x)
	out.LeftOut = e.Count - len(out.Witnesses)
	if e.Claim != nil {
		out.Claim, out.ClaimCount = new(showPart(*e.Claim, w, x)), &e.Count
	}
	out.SharedEvidence, out.Uncounted = showShared(e.SharedEvidence, w, x), showUncounted(e.Uncounted, w, x)
	out.Joined = joinedWitnessesOf(e, w, x)
	out.Concerning, out.concerningPartial = showFirst(within(w, e.Concerning, idOf), w.size, x.other), e.ConcerningPartial
	if e.Resolve != nil && w.from.passed == 0 {
		out.Resolve = new(show(*e.Resolve, x))
	}
	out.Changed = showFirst(within(w, e.Changed, func(c client.ChangedVerdict) string { return c.Origin }), w.size, func(c client.ChangedVerdict) changed {
		return changed{c.Witness, c.Finding, x.cut(statement{Verdict: c.Verdict})}
	})
	out.Similar = showFirst(e.Similar, brief.rivals, x.other)
	out.grouping = groupingOf(e, w, x)
	out.More = e.More || w.more || len(e.Similar) > brief.rivals
	if w.more {
		out.Next = w.to.String()
	}
	return out
}

func (a explainAnswer) headline() string {
	text := []string{a.tally.headline(), fmt.Sprintf("Echoes among the messages: %d.", a.Echoes)}
	say := func(applies bool, format string, args ...any) {
		if applies {
			text = append(text, fmt.Sprintf(format, args...))
		}
	}
	if a.Claim != nil {
		say(a.copies || a.unsure, "This claim rests on %s.", terminal.Plural(*a.ClaimCount, "observer"))
		say(!a.copies && !a.unsure, "This claim rests on %s.", terminal.Plural(*a.ClaimCount, "independent observer"))
		say(a.copies, "Some of them reported the same run as another agent, so they are not independent.")
		say(a.Standing < *a.ClaimCount, "Of those, %d still stand: the others' observations were withdrawn.", a.Standing)
		say(a.Claim.Retracted, "What it says has been withdrawn: %s.", a.Claim.WithdrawnBy.Meaning())
		say(!a.Claim.Retracted && a.Claim.Why != "", "It does not stand: %s.", a.Claim.Why)
		say(a.Claim.Withheld, "The lab has withheld its body and evidence.")
	}
	say(a.Count > 1 && a.Nodes == 1, "All who count signed on one machine.")
	say(a.Count > 1 && a.Methods == 1, "Those who count named only one method between them.")
	say(len(a.SharedEvidence) > 0, "Some witnesses gave the same evidence, so they may not be independent: %d gave some of their own.", a.OwnEvidence)
	say(len(a.Uncounted) > 0, "Others said this and do not count: see uncounted.")
	say(len(a.Changed) > 0, "Some witnesses have since given another verdict: see changed.")
	say(len(a.Similar) > 0, "The subject has other spellings, which count apart: see similar.")
	say(a.GroupTooLarge, "It is not joined, since links connect more than %d subjects.", client.MaxJoined)
	say(len(a.JoinedRivals) > 0, "The same bug has other verdicts under joined subjects: see joined_rivals.")
	if a.Joined != nil {
		say(len(a.Joined.OtherWitnesses) > 0, "The same bug has witnesses under joined subjects: see joined.")
		say(len(a.Joined.SharedEvidence) > 0, "Some of the joined bug's witnesses gave the same evidence.")
	}
	say(len(a.Concerning) > 0, "Other findings are about it, as tested patches are: see concerning.")
	say(a.concerningPartial, "For all that is about it, call claims with about.")
	say(len(a.Alike) > 0, "Other findings differ only in a line or a caller: see alike.")
	say(a.Next != "", "The lists, or the claim's body or evidence, go on: pass next as after.")
	return strings.Join(text, " ") + a.Lab.warning()
}

// dependence reports whether some witnesses are known to repeat a run, and whether that cannot be told of them all.
// Once a run's first report is withdrawn, its copy is no longer called one.
func dependence(e client.Explanation) (copies, unsure bool) {
	seen := map[string]bool{}
	for _, w := range e.Witnesses {
		copies, unsure = copies || w.Copied || seen[w.Run], unsure || w.Retracted && w.Run != ""
		seen[w.Run] = w.Run != ""
	}
	return copies, unsure || len(e.Witnesses) < e.Count
}
