package index

import (
	"context"
	"encoding/binary"
	"slices"
)

// A run is a sequence of parts, then a directory. Each of these is a unit:
//
//	part       blocks of entries
//	           a block of fences: each block's lower bound -> varint size
//	           a filter of the part's keys, in a table with Lookups (but see Numbered), or of its groups
//	directory  a block: each part's lower bound -> varints: where its blocks
//	           start, their size, the size of its fences and of its filter
//
// So writing needs memory for one part, and opening reads the directory alone.

// runWriter writes one run from entries in rising order of key.
type runWriter struct {
	out      *fileWriter
	geometry geometry
	spec     TableSpec
	// older is the greatest head in the table's older runs, and filtered says that the present part gets a filter.
	older    uint64
	filtered bool

	block, fences, directory blockWriter

	last                []byte // the last key of the last finished block
	blockLow, partLow   []byte
	runStart, partStart int64
}

// source is what a run is made from.
type source struct {
	cursors []cursor // newest first
	older   []*run   // the table's runs that lie beneath them
}

// writeRun writes the merged entries of a source,
// and describes the result. It leaves out dead entries, and writes nothing if all are.
func (db *DB) writeRun(ctx context.Context, out *fileWriter, spec TableSpec, from source, sift Sifter, g geometry) (runRecord, error) {
	w := &runWriter{out: out, geometry: g, spec: spec}
	for _, r := range from.older {
		w.older = max(w.older, r.lastHead)
	}
	if w.spec.Lookups {
		out.hashes = slices.Grow(out.hashes, g.partBlocks*g.lookupEntries/8)
	}
	w.runStart, w.partStart = out.offset(), out.offset()
	err := mergeCursors(from.cursors, nil, func(key, value []byte) bool {
		lives := true
		if sift != nil {
			value, lives = sift(key, value)
		}
		if (!lives || w.add(key, value)) && out.err == nil {
			out.err = ctx.Err()
		}
		return out.err == nil
	})
	return w.finish(), err
}

// add reports whether the entry ended a block.
func (w *runWriter) add(key, value []byte) bool {
	previous := w.block.key
	if w.block.entries == 0 {
		previous = w.last
		w.startBlock(key)
	}
	if w.spec.Trim != nil {
		value = w.spec.Trim(previous, key, value)
	}
	if w.spec.Numbered {
		w.block.addNumbered(key, value)
	} else {
		w.block.add(key, value)
	}
	if w.spec.Lookups && w.filtered {
		w.out.hashes = append(w.out.hashes, hashKey(key))
	} else if w.spec.Group != nil {
		if hash, n := hashGroup(w.spec.Group(key, value)), len(w.out.hashes); n == 0 || w.out.hashes[n-1] != hash {
			w.out.hashes = append(w.out.hashes, hash)
		}
	}
	full := len(w.block.buf) >= w.geometry.blockBytes || w.spec.Lookups && w.block.entries == w.geometry.lookupEntries
	if full {
		w.endBlock()
	}
	return full
}

// startBlock takes as the block's lower bound the shortest prefix of its first
// key that is above the previous key. The run's own bound is its whole first key.
func (w *runWriter) startBlock(key []byte) {
	filtered := w.spec.Group != nil || w.spec.Lookups && (!w.spec.Numbered || headOf(key) <= w.older)
	if w.filtered && !filtered && w.fences.entries > 0 {
		w.endPart()
	}
	w.filtered = filtered
	if w.out.offset() > w.runStart {
		key = key[:min(commonPrefix(w.last, key)+1, len(key))]
	}
	w.blockLow = append(w.blockLow[:0], key...)
	if w.fences.entries == 0 {
		w.partLow = append(w.partLow[:0], key...)
	}
}

func (w *runWriter) endBlock() {
	var size [binary.MaxVarintLen64]byte
	w.fences.add(w.blockLow, appendSizes(size[:0], w.out.writeUnit(w.block.buf).Size))
	w.last = append(w.last[:0], w.block.key...)
	w.block.reset()
	if w.fences.entries == w.geometry.partBlocks {
		w.endPart()
	}
}

func (w *runWriter) endPart() {
	fences := w.out.writeUnit(w.fences.buf)
	var filter extent
	if w.filtered {
		filter = w.out.writeUnit(newFilter(w.out.hashes))
	}
	w.directory.add(w.partLow, appendSizes(nil, w.partStart, fences.Offset-w.partStart, fences.Size, filter.Size))
	w.fences.reset()
	w.out.hashes, w.partStart = w.out.hashes[:0], w.out.offset()
}

func (w *runWriter) finish() runRecord {
	if w.block.entries > 0 {
		w.endBlock()
	}
	if w.fences.entries > 0 {
		w.endPart()
	}
	if w.directory.entries == 0 {
		return runRecord{}
	}
	directory := w.out.writeUnit(w.directory.buf)
	return runRecord{File: w.out.file.number, Size: w.out.offset() - w.runStart, Directory: directory, Last: w.last, Numbered: w.spec.Numbered}
}

func appendSizes(b []byte, sizes ...int64) []byte {
	for _, size := range sizes {
		b = binary.AppendUvarint(b, uint64(size))
	}
	return b
}

// parseSizes undoes appendSizes. No size may exceed limit.
func parseSizes(b []byte, limit int64, sizes ...*int64) error {
	for _, size := range sizes {
		v, n := binary.Uvarint(b)
		if n <= 0 || v > uint64(limit) {
			return errBadBlock
		}
		*size, b = int64(v), b[n:]
	}
	return nil
}
