package expiry

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/standing"
)

// sweep goes once over all claims, last first, so that it knows whether one stays when it comes to it. It gathers a
// finding's steps on the way, and judges the finding once it has passed them all. Only what that keeps is read again.
// The findings that are pinned already were counted among the claims below knownEnd.
func (m *Marking) sweep(ctx context.Context, claims Claims, knownEnd uint64) error {
	open := openFindings{byNumber: map[uint64]*gathered{}}
	judgeFrom := func(seq uint64) (err error) {
		for m.swept = seq; err == nil && len(open.byNumber) > 0 && open.highest >= seq; {
			finding, g := open.take()
			if err = m.judge(claims, finding, g); err == nil {
				err = m.finishWork(ctx, claims)
			}
			open.spare = append(open.spare, g)
		}
		return err
	}
	err := each(ctx, claims.EachBack, func(c *standing.Linked) error {
		if err := judgeFrom(c.Seq + 1); err != nil {
			return err
		}
		if c.Seq >= knownEnd && (c.Role == standing.Retraction || c.Run != 0) && c.Finding < knownEnd {
			m.pinned.Remove(c.Finding)
		}
		pinned := c.Seq < knownEnd && c.Seq <= m.lastOld && m.pinned.Contains(c.Finding)
		// A finding's first claim matters to others only if it has some, or a count of 1 pins it.
		alone := c.Finding == c.Seq && m.keepCount != 1 && (len(open.byNumber) == 0 || open.highest != c.Seq)
		if c.Role != standing.Bystander && c.Finding <= m.lastOld && !alone && !pinned {
			open.add(c)
		}
		if pinned || c.Kind == claim.Retract {
			m.Doomed.Remove(c.Seq)
		}
		if len(c.Parents) > 0 && (pinned || c.Seq > m.lastOld || !m.Doomed.Contains(c.Seq)) {
			for _, parent := range c.Parents {
				if parent <= m.lastOld {
					m.Doomed.Remove(parent)
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return judgeFrom(0)
}

// judge keeps a finding whole if it is pinned, and its deciders if any of it stays so far.
func (m *Marking) judge(claims Claims, finding uint64, g *gathered) (err error) {
	steps, pinned := g.steps, m.pinned.Contains(finding)
	switch {
	case pinned:
	case len(steps) == 1 && m.keepCount != 1:
		return nil
	case !slices.ContainsFunc(steps, func(c standing.Claim) bool { return m.old.Contains(c.Seq) }):
		m.young.Add(finding)
		return nil
	case len(steps) > 1 && slices.ContainsFunc(steps, func(c standing.Claim) bool { return c.Run != 0 }):
		if steps, err = claims.Steps(finding); err != nil {
			return err
		}
	}
	if slices.Reverse(g.roots); pinned || m.pins(steps, claims, &err) {
		m.pinned.Add(finding)
		for i := range steps {
			m.keepStep(steps[i].Seq, g.roots)
		}
		return err
	}
	m.several.Add(finding)
	if err == nil && slices.ContainsFunc(steps, func(c standing.Claim) bool { return !m.Doomed.Contains(c.Seq) }) {
		err = m.decide(claims, finding, steps, g.roots)
	}
	return err
}

func (m *Marking) pins(steps []standing.Claim, claims Claims, err *error) bool {
	own := 0
	for i := range steps {
		if steps[i].Role == standing.Own {
			own++
		}
	}
	if m.keepCount == 0 || own < m.keepCount {
		return false
	}
	reckoning := standing.NewReckoning()
	reckoning.Extend(steps, claims.Census(), claims.Order(err))
	return int(reckoning.After(len(steps)).Count) >= m.keepCount
}

// gathered is a finding's steps, and the seqs of those without parents, last first.
type gathered struct {
	steps []standing.Claim
	roots []uint64
}

// openFindings is those of which the sweep has passed some steps, and may come to more.
type openFindings struct {
	byNumber map[uint64]*gathered
	numbers  roaring64.Bitmap
	highest  uint64
	spare    []*gathered
}

func (o *openFindings) add(c *standing.Linked) {
	g := o.byNumber[c.Finding]
	if g == nil {
		if last := len(o.spare) - 1; last >= 0 {
			g, o.spare = o.spare[last], o.spare[:last]
			g.steps, g.roots = g.steps[:0], g.roots[:0]
		} else {
			g = new(gathered)
		}
		o.byNumber[c.Finding], o.highest = g, max(o.highest, c.Finding)
		o.numbers.Add(c.Finding)
	}
	if g.steps = append(g.steps, c.Claim); len(c.Parents) == 0 {
		g.roots = append(g.roots, c.Seq)
	}
}

// take removes the highest.
func (o *openFindings) take() (finding uint64, g *gathered) {
	finding, g = o.highest, o.byNumber[o.highest]
	delete(o.byNumber, finding)
	o.numbers.Remove(finding)
	if o.highest = 0; len(o.byNumber) > 0 {
		o.highest = o.numbers.Maximum()
	}
	return finding, g
}
