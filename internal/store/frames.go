package store

import (
	"errors"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/store/ledger"
)

// mostDictionaries bounds those that one read keeps in memory.
const mostDictionaries = 8

// ReadFrames returns the blocks at some rising positions, until their plain size is maxBytes or they need mostDictionaries,
// and how many positions it has been through.
// It passes over any that has expired. Blocks that are stored packed come as frames with Bytes
// alone, which hold no others. The rest come as frames with Blocks alone.
func (s *Store) ReadFrames(positions []uint64, maxBytes int) (frames []pack.Frame, n int, err error) {
	read := codeReadings.Get().(*codeReading)
	defer read.recycle()
	add := func(r blocklog.Record) error {
		read.add(positions[n], &r)
		n, maxBytes = n+1, maxBytes-r.Size()
		if maxBytes <= 0 || len(read.dictionaries) == mostDictionaries {
			return errEnough
		}
		return nil
	}
	err = s.readLedger(func(r ledger.Reader) (err error) {
		for coded := r.With(blocklog.Coded); n < len(positions) && err == nil; {
			if run := heldRun(r.Tip, positions[n:min(n+pieceBlocks, len(positions))]); run > 0 {
				err = coded.Each(positions[n], positions[n]+run, add)
			} else if positions[n] < r.Head.Claims {
				n++
			} else {
				err = ErrNoSuchPosition
			}
		}
		if err == nil || errors.Is(err, errEnough) {
			frames, err = read.frames(r)
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	return frames, n, nil
}

// codeReading has a code for each of some positions. For each that is zero, it has the next of plain.
type codeReading struct {
	positions []uint64
	codes     []pack.Code
	plain     []claim.Block
	room      []byte
	// dictionaries are those of the codes.
	dictionaries []pack.DictionaryID
}

var codeReadings = sync.Pool{New: func() any { return new(codeReading) }}

func (c *codeReading) recycle() {
	clear(c.codes)
	clear(c.plain)
	c.positions, c.codes, c.plain, c.dictionaries = c.positions[:0], c.codes[:0], c.plain[:0], c.dictionaries[:0]
	codeReadings.Put(c)
}

func (c *codeReading) add(position uint64, r *blocklog.Record) {
	c.positions = append(c.positions, position)
	if r.Code != nil {
		c.codes = append(c.codes, *r.Code)
		if id := r.Code.Dictionary().ID(); !slices.Contains(c.dictionaries, id) {
			c.dictionaries = append(c.dictionaries, id)
		}
	} else {
		c.codes, c.plain = append(c.codes, pack.Code{}), append(c.plain, r.Block)
	}
}

// frames joins the codes. It unpacks only those that lean on one which is not among them.
func (c *codeReading) frames(r ledger.Reader) (frames []pack.Frame, err error) {
	plain := c.plain
	for i, joined := 0, 0; i < len(c.codes) && err == nil; i += max(joined, 1) {
		c.room, joined = pack.Join(c.room[:0], c.codes[i:])
		if joined > 0 {
			frames = append(frames, pack.Frame{Bytes: slices.Clone(c.room), Dictionary: c.codes[i].Dictionary()})
			continue
		} else if len(frames) == 0 || frames[len(frames)-1].Bytes != nil {
			frames = append(frames, pack.Frame{})
		}
		var record blocklog.Record
		if c.codes[i].IsZero() {
			record.Block, plain = plain[0], plain[1:]
		} else {
			record, err = r.Record(c.positions[i])
		}
		last := &frames[len(frames)-1]
		last.Blocks = append(last.Blocks, record.Block)
	}
	return frames, err
}
