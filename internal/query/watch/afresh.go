package watch

import (
	"bytes"
	"encoding/binary"
	"errors"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Afresh, before an event id, asks for a new watch that begins at that place among the claims, and not at the head.
const Afresh = "~"

// afreshAt returns the position of a new watch that first names what stood at an event id, among the claims that are still
// held. It needs nothing that a drop or a restart forgets: only that the id is of this store's history.
func afreshAt(v *query.View, token string) (p position, err error) {
	mark, rest, err := parsePlace(v, token)
	if end := endIn(rest); errors.Is(err, query.ErrGone) && end != 0 {
		mark, err = v.Renumber(mark, end)
	}
	if err != nil {
		return p, err
	}
	if err = p.moveTo(v, mark.Claims); err != nil {
		return p, err
	}
	withdrawals, size := binary.Uvarint(rest)
	stamp, _ := binary.Uvarint(rest[max(size, 0):])
	if p.records = (query.RecordsMark{Withdrawals: withdrawals, Stamp: stamp}); !means(v, &p) || !canPlace(v, p.records) {
		p.records, _ = v.RecordsMark(v.SignerTable.Applied())
	}
	p.scan, p.below, p.dropped, p.base = scanOfStanding, p.Claims, v.Dropped, v.Base
	return p, nil
}

// parsePlace is ParseToken for an event id whose claim may have expired, and its stamp with it.
// The name of the index, with which the id ends, then shows that it is of this history. After a rebuild its neighbours in the log do.
func parsePlace(v *query.View, token string) (m ledger.Mark, rest []byte, err error) {
	m, rest, err = v.ParseToken(token)
	if !errors.Is(err, query.ErrGone) {
		return m, rest, err
	}
	if ours := bytes.HasSuffix(rest, binary.BigEndian.AppendUint32(nil, v.Index.Name())); ours && m.Claims < v.Head.Claims && !v.HasMark(m.Claims) {
		return m, rest, nil
	}
	return m, rest, v.CheckFitsGap(m)
}
