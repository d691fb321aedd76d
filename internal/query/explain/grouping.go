package explain

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pattern"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// Grouping says what a finding is joined with, by whom, and what it might be joined with.
type Grouping struct {
	Members []query.Finding // of its Group
	// JoinedRivals is the findings with another verdict on the other subjects of the group, highest count first.
	JoinedRivals []query.Finding
	// Links is those that connect its subject's group, and then those of that subject which have witnesses and do not hold.
	Links []Link
	// TooLarge says that the group has more than counting.MostJoined subjects. Links then has only the subject's own.
	TooLarge bool
	// Alike is the findings with its verdict, outside the group, whose subjects differ only in a line, a scope or a caller.
	Alike []query.Finding

	quoted int // bytes
}

// Link is a link's finding, and what the first of its witnesses said. Curators come first.
type Link struct {
	query.Finding
	By []Joiner
}

// Joiner is a standing claim in a link.
type Joiner struct {
	query.Resolved
	Curator bool
}

// findGroup fills in the Grouping.
func (e *Explanation) findGroup(v *query.View, limit int) error {
	if e.Finding.SameAs != "" {
		return nil
	}
	group, err := v.Joining().GroupOf(e.Finding.Subject)
	if err != nil {
		return err
	}
	if e.TooLarge = group.TooMany; e.TooLarge {
		group = &query.Connected{Subjects: []string{e.Finding.Subject}}
	}
	return cmp.Or(e.findMembers(v, limit), e.findJoinedRivals(v, group.Subjects, limit), e.findLinks(v, group.Links, limit), e.findAlike(v, group.Subjects, limit))
}

// hasRoom counts some bytes, and reports whether they may still be quoted.
func (e *Explanation) hasRoom(bytes int) bool {
	e.quoted += bytes
	e.More = e.More || e.quoted > MostQuoted
	return e.quoted <= MostQuoted
}

func wholeFinding(v *query.View, id claim.FindingID) (f query.Finding, lives bool, err error) {
	number, found, err := v.Index.Find(&id)
	if !found || err != nil {
		return f, false, err
	}
	return v.Joining().Finding(number)
}

func (e *Explanation) findMembers(v *query.View, limit int) error {
	for _, id := range cut(e, e.Finding.Members(), limit) {
		f, _, err := wholeFinding(v, id)
		if err != nil || !e.hasRoom(f.Size()) {
			return err
		}
		e.Members = append(e.Members, f)
	}
	return nil
}

func (e *Explanation) findJoinedRivals(v *query.View, subjects []string, limit int) (err error) {
	own, verdict, rivals := claim.NormalSubject(e.Finding.Subject), claim.NormalVerdict(e.Finding.Verdict), strongest{limit: limit}
	matters := func(c *tally.CoveringEntry) bool { return c.BodyTag == 0 && rivals.mayTakeCoveringEntry(c) }
	for i := 0; i < len(subjects) && err == nil; i++ {
		if claim.NormalSubject(subjects[i]) == own {
			continue
		}
		err = eachKin(v, subjects[i], math.MaxUint64, matters, func(k *kin) error {
			err := v.Describe(&k.Finding, k.Number)
			if err == nil && k.Subject == subjects[i] && k.Verdict != "" && claim.NormalVerdict(k.Verdict) != verdict {
				rivals.add(k.Finding)
			}
			return err
		})
	}
	e.JoinedRivals, e.More = rivals.list, e.More || rivals.cut != nil
	return cmp.Or(err, v.JoinAll(e.JoinedRivals))
}

func (e *Explanation) findLinks(v *query.View, ofGroup []uint64, limit int) error {
	const mostOwn = 4096 // any one agent can make these
	numbers := slices.Clone(ofGroup)
	err := v.Index.EachLink(e.Finding.Subject, false, func(l tally.Link) bool {
		numbers = append(numbers, l.Finding)
		return len(numbers) <= len(ofGroup)+mostOwn
	})
	numbers = cut(e, numbers, len(ofGroup)+mostOwn)
	slices.Sort(numbers)
	var links []query.Finding
	for i, number := range slices.Compact(numbers) {
		f, lives, readErr := v.Joining().Finding(number)
		if err = cmp.Or(err, readErr, v.Pace(i)); err != nil {
			return err
		} else if lives && f.Count > 0 {
			links = append(links, f)
		}
	}
	slices.SortFunc(links, func(a, b query.Finding) int {
		return cmp.Or(cmp.Compare(query.Bit(b.Holds), query.Bit(a.Holds)), cmp.Compare(a.FirstAt, b.FirstAt), bytes.Compare(a.ID[:], b.ID[:]))
	})
	for _, f := range cut(e, links, limit) {
		by, size, err := joinersOf(v, &f)
		if err != nil || !e.hasRoom(size) {
			return err
		}
		e.Links = append(e.Links, Link{f, by})
	}
	return err
}

// joinersOf returns the first few witnesses of a link, and the size of their blocks.
func joinersOf(v *query.View, link *query.Finding) (by []Joiner, size int, err error) {
	const most = 8
	s, err := v.Find(&link.ID)
	if err != nil {
		return nil, 0, err
	}
	var seqs map[uint32]uint64
	curated := map[uint32]bool{}
	err = v.WithEvaluation(&s, v.SignerTable, func(_ *query.StepCache, r *query.Evaluation) (err error) {
		seqs = r.Witnesses()
		for origin, seq := range r.Curators(v.Order(&err)) {
			seqs[origin], curated[origin] = seq, true
		}
		return err
	})
	origins := query.ByName(v, seqs)
	slices.SortStableFunc(origins, func(a, b uint32) int { return cmp.Compare(query.Bit(curated[b]), query.Bit(curated[a])) })
	for _, origin := range origins[:min(len(origins), most)] {
		said, readErr := v.StatementOf(seqs[origin])
		by, size, err = append(by, Joiner{said, curated[origin]}), size+said.Block.Size(), cmp.Or(err, readErr)
	}
	return by, size, err
}

// lineOrCaller finds those parts of a subject as the importers write them: "sum.c:20 add < main", "read.c:16:3-16:10".
// Callers end at the " / " that parts the sides of a race. Who freed or allocated the memory goes with them, as does an exception's hash.
var lineOrCaller = pattern.Lazy(`:\d[\d:-]*(?: among #[0-9a-f]+)?( |$)| < .*?( / |$)|, (?:freed|allocated) in .*| #[0-9a-f]{16}( )`)

// scopes finds those of a crash's top function, which one compiler prints and another does not.
var scopes = pattern.Lazy(`\S+::(\S+ < )`)

func withoutLinesAndCallers(subject string) string {
	return lineOrCaller().ReplaceAllString(scopes().ReplaceAllString(subject, "$1"), "$1$2$3")
}

func (e *Explanation) findAlike(v *query.View, joined []string, limit int) (err error) {
	const mostRead, mostListed = 1024, 10
	own := &e.Finding
	first := lineOrCaller().FindStringIndex(own.Subject)
	if first == nil || own.Verdict == "" {
		return nil
	}
	stems := []string{own.Subject[:first[0]]}
	if strings.HasPrefix(own.Subject[first[0]:], " < ") { // in a file with many crashes, this alone might not reach the function
		stems = append(stems, stems[0][:strings.LastIndexByte(stems[0], ' ')+1])
	}
	var subjects []string
	for i, stem := range stems {
		stem = strings.TrimSuffix(tally.Filed(stem+"x"), "x") // the letter keeps a last space
		err = cmp.Or(err, v.Index.EachWithPrefix(stem, "", func(entry tally.SubjectEntry) bool {
			subjects = append(subjects, entry.Filed())
			return len(subjects) < (i+1)*mostRead
		}))
	}
	slices.Sort(subjects)
	shape, alike := withoutLinesAndCallers(own.Subject), strongest{limit: min(limit, mostListed)}
	for _, subject := range slices.Compact(subjects) {
		if err != nil || slices.Contains(joined, subject) || withoutLinesAndCallers(subject) != shape {
			continue
		}
		var f query.Finding
		if f, _, err = wholeFinding(v, claim.FindingOf(subject, own.Verdict, "")); f.Count > 0 {
			alike.add(f)
		}
	}
	e.Alike = alike.list
	return err
}
