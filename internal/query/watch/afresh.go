package watch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sort"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Afresh, before an event id, asks for a new watch that begins at that place among the claims, and not at the head.
const Afresh = "~"

// afreshAt returns the position of a new watch that first names what stood at an event id, among the claims that are still
// held. It needs nothing that a drop or a restart forgets: only that the id is of this store's history.
func afreshAt(v *query.View, token string) (p position, err error) {
	mark, rest, err := parsePlace(v, token)
	if err != nil {
		return p, err
	}
	if p.Mark, err = knownMark(v, mark.Claims); err != nil {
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
// The name of the index, with which the id ends, then shows that it is of this history.
func parsePlace(v *query.View, token string) (m ledger.Mark, rest []byte, err error) {
	m, rest, err = v.ParseToken(token)
	ours := bytes.HasSuffix(rest, binary.BigEndian.AppendUint32(nil, v.Index.Name()))
	if errors.Is(err, query.ErrGone) && ours && m.Claims < v.Head.Claims && !v.HasMark(m.Claims) {
		err = nil
	}
	return m, rest, err
}

// knownMark returns the mark after so many claims. If that is forgotten, it returns the one after the last held claim among them.
func knownMark(v *query.View, claims uint64) (ledger.Mark, error) {
	if !v.HasMark(claims) {
		held := v.HeldBefore(claims)
		claims = uint64(sort.Search(int(claims), func(n int) bool { return v.HeldBefore(uint64(n)) == held }))
	}
	return v.MarkAt(claims)
}
