package store

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// Whole replies are compared, with the order of their lists, and also when a limit cuts those.
func TestRepliesDoNotDependOnTheOrderOfArrival(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12}[seed%2])
		claims := w.grow(200)
		w.withdraw()
		w.withhold(pick(w.rng, claims...))
		var replies [2][]any
		for i, order := range [][]*made{claims, w.deliveries(claims)} {
			s := w.open(disktest.New())
			ingest(t, s, order...)
			settle(t, s)
			for n, m := range claims {
				limit := []int{2, 1000}[n%2]
				f, witnesses, findingErr := s.Finding(findingOf(m))
				roots, rootsErr := s.Roots(t.Context(), m.id)
				ofFinding, ofFindingErr := s.ExplainFinding(t.Context(), f.ID, limit)
				ofClaim, ofClaimErr := s.ExplainClaim(t.Context(), m.id, limit)
				must(t, cmp.Or(findingErr, rootsErr, ofFindingErr, ofClaimErr))
				ofClaim.Claim.AcceptedAt = 0 // which is the node's own
				for i := range ofClaim.Testimony {
					ofClaim.Testimony[i].AcceptedAt = 0
				}
				if ofFinding.Resolve != nil {
					ofFinding.Resolve.AcceptedAt = 0
				}
				replies[i] = append(replies[i], f, witnesses, roots, ofFinding, ofClaim)
			}
		}
		for i := range replies[0] {
			w.equal(fmt.Sprintf("a reply of type %T", replies[0][i]), replies[1][i], replies[0][i])
		}
	})
}

func TestAWitnessIsTheClaimOfTheLowestID(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	today, older := w.report(1, "", 20), w.report(1, "", 10)
	summary := w.derive(2, "y", today, older)
	ingest(t, s, today, older, summary)
	_, witnesses, err := s.Finding(exploitableX)
	must(t, err)
	roots, err := s.Roots(t.Context(), summary.id)
	must(t, err)
	want := []Witness{{Origin: "agent-001", ID: older.id}}
	w.equal("witnesses", [][]Witness{witnesses, roots.Witnesses}, [][]Witness{want, want})
}

// Enrolment 4 is agent 0's key on another node.
func TestAnOriginCountsTowardsOneNode(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.report(0, "", 0), w.report(4, "", 0))
	f, _, err := s.Finding(exploitableX)
	must(t, err)
	w.equal("count and nodes", []int{f.Count, f.Nodes}, []int{1, 1})
}

func TestAClaimIsExplainedFromAllItsRoots(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := open(t, Options{Dir: "data", FS: disktest.New(), Signers: w})
	old := w.observe(1, "bo")
	w.retract(1, old)
	parents := []*made{old}
	for range 20 {
		var roots []*made
		for range 1000 {
			roots = append(roots, w.observe(0, "ada"))
		}
		parents = append(parents, w.derive(2, "day", roots...))
	}
	top := w.derive(2, "all", append(parents, w.report(1, "", 0, claim.Evidence{URI: "its own"}))...)
	_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
	must(t, err)
	e, err := s.ExplainClaim(t.Context(), top.id, 10)
	must(t, err)
	w.equal("standing, own evidence, uncounted and more", []any{e.Standing, e.OwnEvidence, len(e.Uncounted), e.More}, []any{2, 1, 0, false})
}

func TestTheStrongestRivalIsFoundAmongMany(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	say := func(by int, subject, verdict, body string) {
		w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: verdict, Body: body})
	}
	w.report(1, "", 0)
	say(1, "x", "benign", "")
	say(2, "x", "benign", "")
	say(2, "X", "exploitable", "")
	for i := range 1100 {
		say(3, "x", "", fmt.Sprint("note ", i))
	}
	ingest(t, s, w.claims...)
	e, err := s.ExplainFinding(t.Context(), exploitableX, 1000)
	must(t, err)
	w.equal("first rival, rivals, changed, similar and more",
		[]any{e.Rivals[0].Verdict, len(e.Rivals), len(e.Changed), len(e.Similar), e.More}, []any{"benign", 1000, 1, 1, true})
}

func TestLikeFoldsEveryLetter(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.report(1, "", 0, claim.Evidence{URI: "s3://LÄUFE/ÜBER.log"}))
	given, _, err := s.Evidence(t.Context(), exploitableX, EvidenceQuery{Like: "s3://läufe/über.log"})
	must(t, err)
	w.equal("pieces", len(given), 1)
}

func TestAPrefixKeepsItsLetterCase(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.observe(1, "cve-bin-tool"), w.observe(1, "CVE-2031-0042"))
	for prefix, want := range map[string]int{"C": 1, "CVE-": 1, "cve-": 2, "cve-2": 1, "cve\u2011b": 1} {
		found, _, err := s.Findings(t.Context(), FindingQuery{Prefix: prefix})
		must(t, err)
		w.equal("findings that start with "+prefix, len(found), want)
	}
}

func TestWhatARevokedKeySignedMovesNoNumber(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	log := claim.Evidence{URI: "s3://ada/asan.log"}
	w.report(1, "", 0, log)
	w.infer(3, w.observe(2, "unrelated"))
	w.report(3, "", 1, log)
	ingest(t, s, w.claims...)
	for _, want := range [][]int{{3, 1}, {1, 1}} {
		e, err := s.ExplainFinding(t.Context(), exploitableX, 10)
		must(t, err)
		w.equal("cited and own evidence", []int{e.Finding.Cited, e.OwnEvidence}, want)
		w.revoke(w.enrolments[3])
		s.SignersChanged()
	}
}

func TestRivalsAndSimilarFindingsAreCutBySize(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	body := strings.Repeat("x", 64<<10)
	note := func(subject, body string) *made {
		return w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: subject, Body: body})
	}
	own := note("abcdefg", body)
	for i := 1; i <= 100; i++ {
		spelling := []byte(own.Subject)
		for j := range spelling {
			spelling[j] -= byte(i >> j & 1 * ('a' - 'A'))
		}
		note(string(spelling), body)
		note(own.Subject, fmt.Sprintf("%4d", i)+body[4:])
	}
	ingest(t, s, w.claims...)
	e, err := s.ExplainFinding(t.Context(), findingOf(own), 1000)
	must(t, err)
	w.equal("rivals, similar findings and more", []any{len(e.Rivals), len(e.Similar), e.More}, []any{63, 63, true})
}
