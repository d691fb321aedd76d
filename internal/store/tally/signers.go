package tally

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
)

// signerTable numbers enrolments in the order in which their first claims were
// accepted. The numbers belong to the index; names and revocations do not.
type signerTable struct {
	ids         []claim.EnrolmentID
	numbers     map[claim.EnrolmentID]uint32
	census      lineage.Census
	published   *lineage.Census // a copy of census, or nil
	revocations uint64          // how many the census is sure to reflect
	unknown     bool            // some enrolment's record has yet to arrive
}

func (t *signerTable) load(column *index.Column, signers Signers) error {
	const size = len(claim.EnrolmentID{})
	b := make([]byte, column.Len())
	if err := column.ReadAt(b, 0); err != nil {
		return err
	}
	t.numbers = make(map[claim.EnrolmentID]uint32, len(b)/size)
	for ; len(b) >= size; b = b[size:] {
		t.numbers[claim.EnrolmentID(b)] = uint32(len(t.ids))
		t.ids = append(t.ids, claim.EnrolmentID(b))
	}
	t.refresh(signers)
	return nil
}

func (t *signerTable) refresh(signers Signers) {
	t.census, t.revocations, t.unknown = lineage.Census{}, signers.Revocations(), false
	for _, id := range t.ids {
		t.enter(id, signers)
	}
}

func (t *signerTable) enter(id claim.EnrolmentID, signers Signers) {
	signer, known := signers.Signer(id)
	t.census.Add(signer.Origin, signer.RevokedAt)
	t.unknown, t.published = t.unknown || !known, nil
}

func (t *signerTable) publish() *lineage.Census {
	if t.published == nil {
		t.published = t.census.Clone()
	}
	return t.published
}

// number returns an enrolment's number, giving it the next if it has none.
func (t *signerTable) number(id claim.EnrolmentID, column *index.Column, signers Signers) uint32 {
	n, ok := t.numbers[id]
	if !ok {
		n = uint32(len(t.ids))
		t.numbers[id], t.ids = n, append(t.ids, id)
		column.Append(id[:])
		t.enter(id, signers)
	}
	return n
}

// SignersChanged makes counts show the records that have arrived, and reports whether State has changed.
func (w *Writer) SignersChanged() bool {
	changed := w.signers.unknown || w.signers.revocations != w.source.Revocations()
	if changed {
		w.signers.refresh(w.source)
	}
	return changed
}
