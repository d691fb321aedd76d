package lineage

// Shelf keeps copies of sets that are not in memory, so that a reader of any
// earlier state of a Graph can spare its writer the disk. The zero value is empty.
type Shelf struct {
	records       map[uint64][]byte
	bytes, buffer []byte
}

// mostShelved bounds a Shelf's bytes. The writer reads any further sets itself.
const mostShelved = 256 << 10

// Clear empties the shelf, and keeps its memory.
func (s *Shelf) Clear() {
	clear(s.records)
	s.bytes = s.bytes[:0]
}

func (s *Shelf) get(ref uint64) (record []byte, ok bool) {
	if s != nil && len(s.records) > 0 {
		record, ok = s.records[ref]
	}
	return record, ok
}

// Fetch starts to load a set if it is in memory, and otherwise puts it on a shelf.
func (g *Graph) Fetch(set Origins, s *Shelf) error {
	if set.Size <= 1 || g.column.Prefetch(offsetOf(set.Ref)) || len(s.bytes) > mostShelved || s.records[set.Ref] != nil {
		return nil
	}
	record, err := g.read(set.Ref, &s.buffer)
	if err != nil {
		return err
	}
	if s.records == nil {
		s.records = map[uint64][]byte{}
	}
	s.bytes = append(s.bytes, record...)
	s.records[set.Ref] = s.bytes[len(s.bytes)-len(record):]
	return nil
}

// Use makes the Graph look on a shelf first, or for nil on none. It needs exclusive access.
func (g *Graph) Use(s *Shelf) { g.shelf = s }
