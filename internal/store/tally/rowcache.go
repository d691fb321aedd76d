package tally

import "tallowreach.example/echomem/internal/index"

// rowCache keeps unpacked rows for one goroutine, each in one possible slot. An audit needs a row several times.
type rowCache [1 << 13]struct {
	after uint64 // the seq after the row's, or 0
	row   rawRow
}

func (c *rowCache) put(seq uint64, b *rawRow) bool {
	slot := &c[seq%uint64(len(c))]
	slot.after, slot.row = seq+1, *b
	return true
}

func (c *rowCache) read(rows *index.Column, seq uint64, r *Row) error {
	slot := &c[seq%uint64(len(c))]
	if slot.after != seq+1 {
		var b rawRow
		if err := rows.ReadAt(b[:], seq*rowSize); err != nil {
			return err
		}
		c.put(seq, &b)
	}
	slot.row.decode(seq, r)
	return nil
}
