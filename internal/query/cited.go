package query

import (
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// citing is what a step cache knows of the enrolments beneath its unrevoked observations and derivations.
type citing struct {
	derivers lineage.Set // the signers of the derivations among the first seen claims
	seen     int

	// The rest is of the first read claims, less those of some revoked derivers.
	read      int
	without   []uint32
	cited     lineage.Set
	citations []citation
}

// citation is an enrolment, and the index of the first claim that cites it.
type citation struct{ enrolment, claim uint32 }

// Cited counts the unrevoked origins at or beneath a finding's unrevoked observations and derivations.
// The stage's sum tells that, unless the finding is thinned or a revoked enrolment has derived it.
func (v *View) Cited(s *Stage, signerTable *counting.SignerTable) (count int, err error) {
	thinned := s.Head.Thinned()
	if !thinned && (!signerTable.HasRevocations() || s.Cited.Size == s.Own.Size && !s.Conclusions) {
		return v.Count(s.Cited, signerTable)
	}
	err = v.WithStepCacheUnder(s, signerTable, func(d *StepCache, n int) (err error) {
		if revoked := d.citing.revokedDerivers(d.Claims, signerTable); thinned || len(revoked) > 0 {
			cited, err := d.citing.beneath(v, d.Claims[:n], revoked)
			count = signerTable.Count(cited)
			return err
		}
		count, err = v.Count(s.Cited, signerTable)
		return err
	})
	return count, err
}

func (c *citing) revokedDerivers(claims []counting.Claim, signerTable *counting.SignerTable) (revoked []uint32) {
	for ; c.seen < len(claims); c.seen++ {
		if claims[c.seen].Derives() {
			c.derivers.Add(claims[c.seen].Enrolment)
		}
	}
	for enrolment := range c.derivers.All() {
		if int(enrolment) < signerTable.Len() && signerTable.Revoked(enrolment) { // a reader of a later snapshot may have added more
			revoked = append(revoked, enrolment)
		}
	}
	return revoked
}

// beneath returns the enrolments at or beneath some claims, but for those that some enrolments signed.
func (c *citing) beneath(v *View, claims []counting.Claim, without []uint32) (cited lineage.Set, err error) {
	if !slices.Equal(c.without, without) {
		c.read, c.without, c.cited, c.citations = 0, without, nil, nil
	}
	for ; c.read < len(claims); c.read++ {
		claim := &claims[c.read]
		if _, leftOut := slices.BinarySearch(without, claim.Enrolment); leftOut || !claim.States() {
			continue
		} else if !claim.Derives() {
			c.note(claim.Enrolment)
			continue
		}
		row, err := v.Index.Row(claim.Seq)
		if err != nil {
			return nil, err
		}
		members, err := v.Index.Graph.Members(row.Origins)
		if err != nil {
			return nil, err
		}
		for enrolment := range members.All() {
			c.note(enrolment)
		}
	}
	for _, citation := range c.citations {
		if int(citation.claim) < len(claims) {
			cited.Add(citation.enrolment)
		}
	}
	return cited, nil
}

// note says that the claim being read cites an enrolment.
func (c *citing) note(enrolment uint32) {
	if !c.cited.Has(enrolment) {
		c.cited.Add(enrolment)
		c.citations = append(c.citations, citation{enrolment, uint32(c.read)})
	}
}
