package similar

import (
	"math"
	"slices"
	"strings"
)

// A crashQuestion scores a crash by how much of the blame falls on frames that the two share. Going outwards, each frame takes
// some of the blame that is left: most of it if few of the project's crashes have that frame, and next to none if many do.
// So helpers such as xfree or get_u8 count for nothing, with no list of them.
type crashQuestion struct {
	*search
	crash
	project, fault string // either may be unknown
}

// journal/design/finding-similar-crashes.md has what these gain.
const (
	mostBlame = 0.8 // for a frame that no other crash has
	// It is halved if so many crashes, and this share of the project's, have the frame.
	fewCrashes, fewShare = 2, 0.01
	weakerStacks         = 0.2 // what they add to the score of the best one
	// A frame that is rare among many crashes says more than one that is rare among two, which may be a helper.
	forExperience, someCrashes = 0.25, 20
	// A suspect that the two do not share is a rival explanation. Two crashes in one reader, of buffers from different places, may be two bugs.
	forRival                  = 0.5
	otherFault, onlyMentioned = 0.5, 0.5
)

func newCrashQuestion(s *search, asked Statement) *crashQuestion {
	q := &crashQuestion{search: s, project: asked.project(), fault: faultOf(asked)}
	if q.project == anyProject {
		q.project = ""
	}
	q.parse(asked.Body, mostFrames)
	return q
}

// faultOf gives one name to the faults that one bug can cause, such as a use after free and a double free.
func faultOf(s Statement) string {
	fault, _, _ := strings.Cut(strings.TrimPrefix(s.Subject[len(s.project()):], " "), " ")
	heading, _, _ := strings.Cut(s.Body, "\n")
	if fault == "SEGV" && !strings.Contains(heading, "address 0x000000000") { // too far from 0 for a null pointer: an overflow that missed the red zone
		return "buffer-"
	}
	for _, family := range []string{"free", "buffer-"} {
		if strings.Contains(fault, family) {
			return family
		}
	}
	return fault
}

// trust is how likely a stack is to hold the cause, by the other stacks that the crash has.
func (c *crash) trust(r role) float64 {
	has := func(r role) bool {
		return slices.ContainsFunc(c.stacks[:c.count], func(s stack) bool { return s.role == r })
	}
	switch {
	case has(freed):
		return [...]float64{crashed: 0.75, freed: 1, allocated: 0.25}[r]
	case has(crashed) && r == allocated:
		return 0.8
	}
	return 1
}

// share is how much of the blame that is left a frame takes, if so many of a project's crashes have it.
func (q *crashQuestion) share(having float64, project string) float64 {
	commonness := having / (fewCrashes + fewShare*q.having(crashesOf(project)))
	return mostBlame / (1 + commonness*commonness)
}

// blame returns that of each of the first frames of a stack.
func (q *crashQuestion) blame(s *stack, frames int, project string) (blame [mostFrames]float64) {
	left := 1.0
	for i, f := range s.frames[:frames] {
		blame[i] = left * q.share(q.having(f.term(project, s.role)), project)
		left -= blame[i]
	}
	return blame
}

func (q *crashQuestion) vote(votes map[uint64]float64) {
	// The question may lack its project or its files, so a function's other scopes get a vote too.
	const deeper, otherScope = 0.7, 0.05
	for _, s := range q.stacks[:q.count] {
		weight := q.trust(s.role)
		for _, f := range s.frames[:min(s.depth, indexedFrames)] {
			own := f.term(q.project, s.role)
			for i, l := range q.listsOf(own) {
				t, vote := own-own%termsOfName+Term(2*i), weight*q.share(float64(l.count), q.project)
				if t.role() != s.role && t.role() != said {
					continue
				} else if t != own {
					vote *= otherScope
				}
				for _, finding := range l.findings {
					votes[finding] += vote
				}
			}
			weight *= deeper
		}
	}
}

var verbs = [...]string{crashed: "both crash in ", freed: "both were freed in ", allocated: "both were allocated in "}

func (q *crashQuestion) score(other Statement) (score float64, why string) {
	var theirs crash
	if theirs.parse(other.Body, mostFrames); theirs.count == 0 {
		return q.scoreMention(other)
	} else if q.project != "" && other.project() != q.project {
		return 0, ""
	}
	var shared [said]float64
	var culprits [said]string
	for _, a := range q.stacks[:q.count] {
		for _, b := range theirs.stacks[:theirs.count] {
			if a.role != b.role {
				continue
			}
			if both, culprit := q.overlap(&a, &b, other.project()); both*q.trust(a.role) > shared[a.role] {
				shared[a.role], culprits[a.role] = both*q.trust(a.role), culprit
			}
		}
	}
	best, rival := slices.Max(shared[:]), 0.0
	var reasons []string
	for r, both := range shared {
		if score += weakerStacks * both; both > best/4 {
			reasons = append(reasons, verbs[r]+culprits[r])
		}
	}
	for _, s := range q.stacks[:q.count] {
		if blame := q.blame(&s, min(s.depth, indexedFrames), other.project()); shared[s.role] < best {
			rival = max(rival, slices.Max(blame[:])*q.trust(s.role)-shared[s.role])
		}
	}
	crashes := q.having(crashesOf(other.project()))
	score = (score + (1-weakerStacks)*best) * (1 + forExperience*crashes/(crashes+someCrashes) - forRival*rival)
	if q.fault != "" && faultOf(other) != q.fault {
		score, reasons = score*otherFault, append(reasons, "another kind of fault")
	}
	return min(score, 0.99), strings.Join(reasons, "; ")
}

// overlap returns the blame that two stacks share, and the function that has most of it.
func (q *crashQuestion) overlap(a, b *stack, project string) (shared float64, culprit string) {
	frames, most := min(a.depth, indexedFrames), 0.0
	blame := q.blame(a, frames, project)
	for i, f := range a.frames[:frames] {
		j := slices.IndexFunc(b.frames[:b.depth], f.mayBe)
		if j < 0 {
			continue
		}
		both := math.Sqrt(blame[i] * q.blame(b, j+1, project)[j])
		if shared += both; both > most {
			most, culprit = both, f.function
		}
	}
	return shared, culprit
}

// scoreMention scores prose, such as an analysis, by the most suspect function that it names.
func (q *crashQuestion) scoreMention(other Statement) (score float64, why string) {
	text := other.Subject + " " + other.Body
	for _, s := range q.stacks[:q.count] {
		frames := min(s.depth, indexedFrames)
		blame := q.blame(&s, frames, q.project)
		for i, f := range s.frames[:frames] {
			suspicion := onlyMentioned * q.trust(s.role) * blame[i] * q.share(q.having(termOf(f.function, 0, said)), q.project)
			if suspicion > score && mentions(text, f.function) {
				score, why = suspicion, "mentions "+f.function
			}
		}
	}
	return score, why
}
