package lineage

// Shelf keeps copies of sets that are not in memory, so that a reader of any
// earlier state of a Graph can spare its writer the disk. The zero value is empty.
type Shelf struct {
	records       map[uint64][]byte
	wanted        []uint64
	bytes, buffer []byte
}

// mostShelved bounds a Shelf's bytes. The writer reads any further sets itself.
const mostShelved = 256 << 10

// Clear empties the shelf, and keeps its memory.
func (s *Shelf) Clear() {
	clear(s.records)
	s.wanted, s.bytes = s.wanted[:0], s.bytes[:0]
}

func (s *Shelf) get(ref uint64) (record []byte, ok bool) {
	if s != nil && len(s.records) > 0 {
		record, ok = s.records[ref]
	}
	return record, ok
}

// Want starts to load a set, and notes it for Shelve unless all of it is surely in memory.
func (g *Graph) Want(set Origins, s *Shelf) {
	if set.HasRecord() && (!g.column.Prefetch(offsetOf(set.Ref)) || set.Size > leastBase) {
		s.wanted = append(s.wanted, set.Ref)
	}
}

// Shelve puts the wanted sets, and their bases, on a shelf.
func (g *Graph) Shelve(s *Shelf) error {
	if s.records == nil {
		s.records = map[uint64][]byte{}
	}
	for i := 0; i < len(s.wanted); i++ {
		ref := s.wanted[i]
		if len(s.bytes) > mostShelved || s.records[ref] != nil {
			continue
		}
		record, err := g.read(ref, &s.buffer)
		if err != nil {
			return err
		}
		s.bytes = append(s.bytes, record...)
		s.records[ref] = s.bytes[len(s.bytes)-len(record):]
		if base, _, err := split(ref, record); err != nil {
			return err
		} else if base != 0 {
			s.wanted = append(s.wanted, base)
		}
	}
	return nil
}

// Use makes the Graph look on a shelf first, or for nil on none. It needs exclusive access.
func (g *Graph) Use(s *Shelf) { g.shelf = s }
