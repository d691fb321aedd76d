package query

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// GivenEvidence is one piece of evidence, and the observation or derivation that gave it.
type GivenEvidence struct {
	claim.Evidence
	Claim  claim.ID
	Origin string
	// Withheld says that the claim gave exactly what was asked for. Evidence is then empty.
	Withheld bool
	// Copy says that the claim only passes on what somebody else saw.
	Copy bool
}

type givenList []GivenEvidence

func (l givenList) Size() (size int) {
	for i := range l {
		size += evidenceSize(l[i].Evidence) + 3*claim.IDSize
	}
	return size
}

// EvidenceQuery picks among a finding's evidence.
type EvidenceQuery struct {
	// Like, unless it is empty, keeps the pieces whose hash in hex, or whose URI, has the same ending as it.
	Like  string
	Limit int // of claims
	After string
}

func digestOfEnding(e tally.Ending) uint32 { return uint32(maphash.Comparable(pieceSeed, e)) }

// giversOfLike lists the claims that may have given a piece with an ending.
func (v *View) giversOfLike(s *Stage, like tally.Ending) (list, error) {
	find := v.keptGiversOfLike
	if v.Index.Large(&s.Head) {
		find = v.listedGiversOfLike
	}
	seqs, err := find(s, like)
	return keyedBySeq(0, func(from uint64, fn func(uint64) bool) error {
		for i, _ := slices.BinarySearch(seqs, from); i < len(seqs) && fn(seqs[i]); {
			i++
		}
		return nil
	}), err
}

// keptGiversOfLike reads no claim whose pieces the finding's step cache keeps.
func (v *View) keptGiversOfLike(s *Stage, like tally.Ending) (seqs []uint64, _ error) {
	sought, digest := pieceOf(claim.Evidence{SHA256: like.Hash()}), digestOfEnding(like)
	var w *Weighing
	if err := v.WithStepCache(s, func(d *StepCache, n int) error { w = d.Weighing(v, n, 0, v.SignerTable); return nil }); err != nil {
		return nil, err
	}
	err := w.Do(s.Number, func() error {
		pieces, err := w.allPieces() // which are too few to be vast
		for _, p := range pieces {
			seq := w.claims[p.claim].Seq
			if p.ending == digest || p.hash == sought.hash && p.hash != 0 {
				if len(seqs) == 0 || seqs[len(seqs)-1] != seq {
					seqs = append(seqs, seq)
				}
			}
		}
		return err
	})
	return seqs, err
}

// Evidence returns the evidence of some of a finding's observations and derivations,
// withdrawn or not, in order of acceptance, and the cursor of the next page or "".
func (q *Queries) Evidence(ctx context.Context, id claim.FindingID, query EvidenceQuery) (given []GivenEvidence, next string, err error) {
	like := tally.EndingOf(query.Like)
	hash := like.Hash()
	wanted := func(e claim.Evidence) bool {
		return query.Like == "" || e.URI != "" && tally.EndingOf(e.URI) == like || hash != nil && bytes.Equal(e.SHA256, hash)
	}
	// Only one who knows all of a withheld piece learns that it was given, or it could be guessed bit by bit.
	exact := func(e claim.Evidence) bool {
		return strings.TrimSpace(e.URI) == query.Like || hash != nil && bytes.Equal(e.SHA256, hash)
	}
	err = q.Read(ctx, func(v *View) error {
		s, err := v.Find(&id)
		statements := keyedBySeq(0, func(from uint64, fn func(uint64) bool) error {
			return v.Index.EachInFinding(s.Number, from, func(r *tally.Row) bool { return !r.States() || fn(r.Seq) })
		})
		if err == nil && query.Like != "" {
			statements, err = v.giversOfLike(&s, like)
		}
		if err != nil {
			return err
		}
		var lists []givenList
		lists, next, err = page(v, query.After, query.Limit, statements, func(seq uint64) (l givenList, ok bool, err error) {
			r, err := v.Resolve(seq)
			for _, e := range r.Evidence {
				if wanted(e) {
					piece := claim.Evidence{URI: strings.Clone(e.URI), SHA256: slices.Clone(e.SHA256)}
					l = append(l, GivenEvidence{Evidence: piece, Claim: r.ID, Origin: r.Agent, Copy: r.Copy})
				}
			}
			if err == nil && r.Withheld && l == nil && query.Like != "" {
				h, err := v.load(seq)
				return givenList{{Claim: r.ID, Origin: r.Agent, Withheld: true, Copy: r.Copy}}, slices.ContainsFunc(h.Evidence, exact), err
			}
			return l, l != nil, err
		})
		given = slices.Concat(lists...)
		return err
	})
	return given, next, err
}
