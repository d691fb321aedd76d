package store

import (
	"encoding/binary"

	"tallowreach.example/echomem/internal/store/expiry"
	"tallowreach.example/echomem/internal/store/query"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// survey is one moment of a store, as expiry.Claims.
type survey struct {
	*query.Survey
	tally.Pinned
}

func (s *Store) survey(fn func(survey) error) error {
	return s.Read(func(p tally.Pinned) error { return fn(survey{s.Survey(p), p}) })
}

// between returns the seqs of the claims whose clocks are in [from, to).
func (v survey) between(from, to uint64) (*seqset.Set, error) {
	set := new(seqset.Set)
	return set, v.Ledger.Scan(binary.BigEndian.AppendUint64(nil, from), binary.BigEndian.AppendUint64(nil, to), func(_ []byte, seq uint64) bool {
		set.Add(seq)
		return true
	})
}

func claimOf(r *tally.Row) expiry.Claim {
	return expiry.Claim{Seq: r.Seq, Finding: r.Finding, Kind: r.Kind}
}

func (v survey) End() uint64 { return v.Ledger.Head.Claims }

func (v survey) Claim(seq uint64) (expiry.Claim, error) {
	r, err := v.Row(seq)
	return claimOf(&r), err
}

func (v survey) Each(from, to uint64, fn func(expiry.Claim) bool) error {
	return v.EachRow(from, to, func(r *tally.Row) bool { return fn(claimOf(r)) })
}

func (v survey) EachIn(seqs *seqset.Set, fn func(expiry.Claim) bool) error {
	return v.EachRowIn(seqs, func(r *tally.Row) bool { return fn(claimOf(r)) })
}

func (v survey) EachInFinding(finding uint64, fn func(expiry.Claim) bool) error {
	return v.Survey.EachInFinding(finding, 0, func(r *tally.Row) bool { return fn(claimOf(r)) })
}
