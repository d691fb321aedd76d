package backup

import (
	"slices"

	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// A source is a section that is being restored. Its frames are read when the first is wanted.
type source struct {
	openSection
	// order puts a claim's section after those of its parents, unless they have been fetched again since.
	order  int
	read   bool
	blocks []storedBlock // for each key, or nil if the frames are damaged
}

// A storedBlock is the place of one in a frame.
type storedBlock struct {
	frame *storedFrame
	size  int32 // unpacked
	index uint8
}

type storedFrame struct {
	pack.Frame
	order [2]int
}

// An entry is a claim in a source.
type entry struct {
	key   parcel.Key
	from  *source
	index int
}

func (e *entry) block() *storedBlock { return &e.from.blocks[e.index] }

// copiesOfFirst returns those of some sorted entries that are of the first one's claim.
func copiesOfFirst(entries []entry) []entry {
	n := 1
	for n < len(entries) && entries[n].key == entries[0].key {
		n++
	}
	return entries[:n]
}

// load reads a source's frames, once, and reports whether they are sound.
func (f *Folder) load(s *source) bool {
	if s.read {
		return s.blocks != nil
	}
	s.read = true
	frames, err := f.readFrames(&s.openSection)
	if err != nil {
		return false
	}
	var codes []pack.Code
	blocks := make([]storedBlock, 0, len(s.keys))
	for i := range frames {
		if codes, err = pack.Outline(codes, frames[i].Bytes); err != nil {
			_ = f.noteDamage(s.file, err)
			return false
		}
		frame := &storedFrame{frames[i], [2]int{s.order, i}}
		for j := range codes {
			blocks = append(blocks, storedBlock{frame, int32(codes[j].PayloadSize()), uint8(j)})
		}
	}
	s.blocks = blocks
	return true
}

// merge hands over the claims of some uses in order of key, and so parents first, many at a time. The uses' slices
// rise. The entries of a claim that lies in several sections come together. It returns how many needed sections it could not open.
func (f *Folder) merge(uses []*use, each func([]entry) error) (unopened int, err error) {
	var open []entry
	for i, u := range uses {
		s := &source{order: i}
		if s.openSection, err = f.openSection(u.file, u.offset); err != nil && !u.superseded {
			unopened++
		}
		inSlice := within(u.slice)
		for j, key := range s.keys {
			if inSlice(key) && !u.gone.has(j) {
				open = append(open, entry{key, s, j})
			}
		}
		last := i == len(uses)-1
		if !last && (len(open) < parcel.MaxKeys-mostInPart || uses[i+1].slice == u.slice) {
			continue
		}
		slices.SortFunc(open, func(a, b entry) int { return a.key.Compare(b.key) })
		ready := len(open)
		if !last {
			next, _ := uses[i+1].slice.Bounds()
			ready, _ = slices.BinarySearchFunc(open, next, func(e entry, k parcel.Key) int { return e.key.Compare(k) })
		}
		if err := each(open[:ready]); err != nil {
			return unopened, err
		}
		open = slices.Delete(open, 0, ready)
	}
	return unopened, nil
}
