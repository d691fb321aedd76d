package index

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"
)

// run is an immutable, non-empty sorted part of a table. runwriter.go gives its
// layout.
type run struct {
	runRecord
	file                *file
	firstHead, lastHead uint64
	bounds              fences // of the parts
	parts               []part
	merging             bool // guarded by DB.mu
}

// part is a range of a run whose fences and filter are loaded when first needed,
// and then kept.
type part struct {
	filter             atomic.Pointer[filter]
	blocks             atomic.Pointer[blockList]
	start              int64
	fencesAt, filterAt extent
}

// blockList locates a part's blocks.
type blockList struct {
	fences
	// offsets has each block's start within the part, then the last one's end.
	offsets []uint32
}

func openRun(f *file, record runRecord) (*run, error) {
	directory, err := f.load(record.Directory)
	if err != nil {
		return nil, err
	}
	r := &run{runRecord: record, file: f, lastHead: headOf(record.Last)}
	err = eachEntry(directory, func(low, sizes []byte) error {
		r.bounds.add(low)
		r.parts = append(r.parts, part{})
		p := &r.parts[len(r.parts)-1]
		var blockBytes int64
		err := parseSizes(sizes, f.size(), &p.start, &blockBytes, &p.fencesAt.Size, &p.filterAt.Size)
		p.fencesAt.Offset = p.start + blockBytes
		p.filterAt.Offset = p.fencesAt.Offset + p.fencesAt.Size
		return err
	})
	if err != nil || len(r.parts) == 0 {
		return nil, errBadBlock
	}
	r.bounds.compact()
	r.firstHead = r.bounds.heads[0]
	return r, nil
}

func (r *run) blocksOf(p *part) (*blockList, error) {
	if list := p.blocks.Load(); list != nil {
		return list, nil
	}
	block, err := r.file.load(p.fencesAt)
	if err != nil {
		return nil, err
	}
	list := &blockList{offsets: []uint32{0}}
	var end int64
	err = eachEntry(block, func(low, sizes []byte) error {
		var size int64
		err := parseSizes(sizes, math.MaxUint32-end, &size)
		end += size
		list.add(low)
		list.offsets = append(list.offsets, uint32(end))
		return err
	})
	if err != nil || len(list.heads) == 0 || p.start+end != p.fencesAt.Offset {
		return nil, errBadBlock
	}
	list.compact()
	list.offsets = slices.Clone(list.offsets)
	p.blocks.Store(list)
	return list, nil
}

// span returns the extent of a part's blocks from first up to end.
func (l *blockList) span(p *part, first, end int) extent {
	return extent{Offset: p.start + int64(l.offsets[first]), Size: int64(l.offsets[end] - l.offsets[first])}
}

// prefetch starts to load the fences around where a head would be if heads were spread evenly, as hashes and clocks nearly are.
func (l *blockList) prefetch(head uint64) {
	i := l.guess(head)
	prefetch(unsafe.Pointer(&l.offsets[i]))
	prefetchLines(unsafe.Pointer(&l.heads[max(i-nearGuess, 0)]), 2*nearGuess*headSize)
}

// noteMiss follows a block read in vain, and loads the part's filter. So the
// filters of old ids, which are sought only when present, never take memory.
func (r *run) noteMiss(p *part) error {
	if p.filterAt.Size == 0 || p.filter.Load() != nil {
		return nil
	}
	return r.loadFilter(p)
}

func (r *run) loadFilter(p *part) error {
	content, err := r.file.load(p.filterAt)
	if err != nil {
		return err
	}
	if len(content) == 0 || len(content)%filterLine != 0 {
		return errBadBlock
	}
	p.filter.Store((*filter)(&content))
	return nil
}

// spans reports whether a key with a head could be in the run.
func (r *run) spans(head uint64) bool { return head >= r.firstHead && head <= r.lastHead }

func (p *part) mayHold(hash uint64) bool {
	f := p.filter.Load()
	return f == nil || f.mayHold(hash)
}

// blockFor returns the block of a part in which a key belongs.
func (r *run) blockFor(p *part, key []byte, head uint64) (extent, error) {
	list, err := r.blocksOf(p)
	if err != nil {
		return extent{}, err
	}
	i := list.floor(key, head)
	return list.span(p, i, i+1), nil
}

// mayHoldGroup reports whether the run may have a key of a group in [from, to).
func (r *run) mayHoldGroup(hash uint64, from, to []byte) (bool, error) {
	const mostParts = 2 // a scan of more is long, or ends at once
	first, last := r.bounds.floor(from, headOf(from)), r.bounds.floor(to, headOf(to))
	for i := first; i <= last; i++ {
		p := &r.parts[i]
		if i == first+mostParts {
			return true, nil
		} else if p.filter.Load() == nil {
			if err := r.loadFilter(p); err != nil {
				return false, err
			}
		}
		if p.mayHold(hash) {
			return true, nil
		}
	}
	return false, nil
}

// overlaps reports whether the run may have a key in [from, to).
func (r *run) overlaps(from, to []byte) bool {
	return bytes.Compare(from, r.Last) <= 0 && (to == nil || bytes.Compare(r.bounds.key(0), to) < 0)
}
