package store

import (
	"encoding/base64"
	"encoding/binary"
)

// mark is a point in this store's history: after so many claims, the last with
// this stamp. Cursors and event ids start with one.
type mark struct{ claims, stamp uint32 }

const markSize = 8

// mark returns the present point. The caller holds the lock.
func (s *Store) mark() mark { return mark{s.head.claims, s.head.stamp} }

func (m mark) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, m.claims), m.stamp)
}

// token spells the mark and what follows it.
func (m mark) token(rest []byte) string {
	return base64.RawURLEncoding.EncodeToString(append(m.append(make([]byte, 0, 64)), rest...))
}

func parseMark(token string) (m mark, rest []byte, err error) {
	b, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(b) < markSize {
		return m, nil, ErrBadCursor
	}
	return mark{binary.BigEndian.Uint32(b), binary.BigEndian.Uint32(b[4:])}, b[markSize:], nil
}

// knows reports whether the store's history passes through m.
func (v view) knows(m mark) (bool, error) {
	if m.claims > v.head.claims {
		return false, nil
	}
	stamp, err := v.stampBefore(m.claims)
	return stamp == m.stamp, err
}

// resume checks the mark of an event id.
func (v view) resume(m mark) error {
	ours, err := v.knows(m)
	if err == nil && !ours {
		return ErrGone
	}
	return err
}
