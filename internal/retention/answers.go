package retention

import (
	"context"
	"slices"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/seqset"
)

// mostListed bounds each map of answers. Each entry takes about 100 bytes.
const mostListed = 1 << 17

// answers is what markings have been told of findings, so that the next one counts only those that have changed. A crash that
// had two witnesses last week, and has had only relays since, is not counted again. The zero value has none.
//
// Invariant: each is what a survey at its mark would say.
type answers struct {
	mark query.SurveyMark
	// The reached findings have at least count, and the short ones have not.
	count          int
	reached, short seqset.Set
	// links has the LinkWitnesses, and joined the JoinedCountAtLeast of some members, which holds while each of them leads to it.
	links  map[uint64][]uint64
	joined map[uint64]*joinedAnswer
}

type joinedAnswer struct {
	members []uint64
	reached bool
}

// advance forgets the answers that a later snapshot may not give. If ctx ends first, nothing has changed.
func (a *answers) advance(ctx context.Context, v survey, count int) error {
	changed, known := new(seqset.Set), a.links != nil && count == a.count
	if known {
		var err error
		if known, err = v.EachChanged(ctx, a.mark, func(finding uint64) { changed.Add(finding) }); err != nil {
			return err
		}
	}
	if !known {
		*a = answers{count: count, links: map[uint64][]uint64{}, joined: map[uint64]*joinedAnswer{}}
	}
	a.mark = v.Mark()
	a.forget(changed)
	return nil
}

// dropped allows for a drop of so many claims from some findings. It changes the status of no claim that stays, and so no other finding.
func (a *answers) dropped(claims uint64, findings *seqset.Set) {
	a.mark.Dropped += claims
	a.forget(findings)
}

func (a *answers) forget(findings *seqset.Set) {
	for finding := range findings.From(0) {
		a.reached.Remove(finding)
		a.short.Remove(finding)
		delete(a.links, finding)
		delete(a.joined, finding)
	}
}

// recalling returns a survey that asks the collector's answers first. Only Do may use it.
func (c *Collector) recalling(ctx context.Context, v survey, policy identity.Retention) (survey, error) {
	err := c.answers.advance(ctx, v, int(policy.KeepCount))
	v.answers = &c.answers
	return v, err
}

func (v survey) CountAtLeast(finding uint64, count int) (reached bool, err error) {
	a := v.answers
	if a == nil {
		return v.Survey.CountAtLeast(finding, count)
	} else if reached = a.reached.Contains(finding); reached || a.short.Contains(finding) {
		return reached, nil
	}
	switch reached, err = v.Survey.CountAtLeast(finding, count); {
	case err != nil:
	case reached:
		a.reached.Add(finding)
	default:
		a.short.Add(finding)
	}
	return reached, err
}

func (v survey) LinkWitnesses(link uint64) (seqs []uint64, err error) {
	if v.answers == nil {
		return v.Survey.LinkWitnesses(link)
	}
	seqs, known := v.answers.links[link]
	if known {
		return seqs, nil
	}
	if seqs, err = v.Survey.LinkWitnesses(link); err == nil && len(v.answers.links) < mostListed {
		v.answers.links[link] = seqs
	}
	return seqs, err
}

func (v survey) JoinedCountAtLeast(members []uint64, count int) (reached bool, err error) {
	a := v.answers
	if a == nil {
		return v.Survey.JoinedCountAtLeast(members, count)
	}
	was := a.joined[members[0]]
	hasChanged := func(finding uint64) bool { return a.joined[finding] != was }
	if was != nil && slices.Equal(was.members, members) && !slices.ContainsFunc(members, hasChanged) {
		return was.reached, nil
	}
	if reached, err = v.Survey.JoinedCountAtLeast(members, count); err == nil && len(a.joined) < mostListed {
		answer := &joinedAnswer{members, reached}
		for _, finding := range members {
			a.joined[finding] = answer
		}
	}
	return reached, err
}
