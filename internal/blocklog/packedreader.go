package blocklog

import "slices"

// fromEntry reads a record of a packed file, if it is in the window.
func (r *Reader) fromEntry(at Position) (Record, bool) {
	i := r.entry.find(at)
	if i < 0 && r.hopTo(at) {
		i = r.entry.find(at)
	}
	if i < 0 {
		return Record{}, false
	}
	record, err := r.record(i)
	return record, err == nil
}

func (r *Reader) record(i int) (Record, error) {
	record, err := r.entry.record(i, r.detail, r.log.dictionaries, &r.room)
	if r.entry.frame == nil && r.spare != nil {
		record.Payload = slices.Clip(slices.Clone(record.Payload))
	}
	return record, err
}

// hopTo opens the window's last entry that starts at or before a position. It trusts the lengths on the way.
func (r *Reader) hopTo(at Position) bool {
	if !r.fenced.has(at) {
		return false
	}
	offset, last := 0, 0
	if len(r.entry.records) > 0 && r.entry.records[0].Position <= at {
		offset = r.entryOffset
	}
	for offset < len(r.window) {
		size, ok := entrySize(r.window[offset:])
		if !ok || entryPosition(r.window[offset:]) > at {
			break
		}
		offset, last = offset+size, offset
	}
	return r.openEntry(last)
}

func (r *Reader) openEntry(offset int) bool {
	if r.reused != nil {
		r.room = r.room[:0]
	} else if r.detail != Unpacked {
		r.entry.codes = nil
	}
	r.entry.records, r.entryOffset = r.entry.records[:0], offset
	b := entryAt(r.window[offset:])
	return b != nil && r.entry.open(b)
}

// pastDamage looks for a record without trusting any length, so that damage costs only the entries that it touches.
func (r *Reader) pastDamage(at Position) (Record, error) {
	lost := r.fenced
	for offset := 0; offset+entryHeaderSize < len(r.window); offset++ {
		if !lost.has(entryPosition(r.window[offset:])) || !r.openEntry(offset) {
			continue
		} else if i := r.entry.find(at); i >= 0 {
			return r.record(i)
		}
		for _, other := range r.entry.records {
			if other.End() <= at {
				lost.From = other.End()
			} else if other.Position > at {
				lost.To = min(lost.To, other.Position)
			}
		}
	}
	return Record{}, &DamageError{r.log.dir, lost}
}
