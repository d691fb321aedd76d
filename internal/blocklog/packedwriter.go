package blocklog

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
)

// errMiswritten means that the disk or the codec is at fault. The files that were to be replaced stay.
var errMiswritten = errors.New("a packed file does not read back as it was written")

// packedWriter makes a packed file under a temporary name. It copies the codes that records have, and packs the rest.
type packedWriter struct {
	log *Log
	out *segment

	batch      []Record
	batchBytes int
	packers    []*pack.Packer
	codes      []pack.Code
	blocks     []claim.Block
	buffer     []byte
	spare      entry

	// sum is of all the records: of the payload of each that was unpacked, and of the code of each other.
	sum      *xxhash.Digest
	unpacked []bool
}

// One worker packs so much at a time, in about 2 ms.
const packedAtOnce = 64 << 10

// writePacked makes the file of a range from the records that fill gives it in order, which must stay valid. It returns
// nil, and makes no file, if there are none. The file is flushed, and has been read back and compared.
func (l *Log) writePacked(ctx context.Context, r Span, workers func() int, fill func(add func(Record) error) error) (_ *segment, err error) {
	w := packedWriter{log: l, out: newPackedSegment(r), sum: xxhash.New()}
	defer func() {
		if err != nil && w.out.file != nil {
			err = errors.Join(err, l.fs.Remove(filepath.Join(l.dir, keptTemp)), w.out.file.Close())
		}
	}()
	n, little := workers(), l.littleUsed()
	err = fill(func(r Record) error {
		if r.Code != nil && little[r.Code.Dictionary().ID()] && r.unpack() {
			r.Code = nil
		}
		w.batch, w.batchBytes = append(w.batch, r), w.batchBytes+r.Size()
		if w.batchBytes < n*n*packedAtOnce {
			return nil
		}
		err := errors.Join(w.flush(n), w.stopped(ctx))
		n = workers()
		return err
	})
	if err == nil && len(w.batch) > 0 {
		err = w.flush(1)
	}
	if err != nil || w.out.file == nil {
		return nil, err
	}
	if l.current.Load() != nil {
		w.out.packed.Loose = 0
	}
	if err := w.out.writeTrailer(); err != nil {
		return nil, err
	} else if err := w.out.file.Sync(); err != nil {
		return nil, err
	}
	return w.out, w.compare(ctx)
}

// stopped lets a small file be finished, or drops that come often would each stop a reclaim before it had freed anything.
func (w *packedWriter) stopped(ctx context.Context) error {
	const small = 8 << 20
	if err := ctx.Err(); err != nil && w.out.plainSize() > small {
		return err
	}
	return nil
}

func (w *packedWriter) flush(workers int) (err error) {
	s, b := w.out, w.buffer[:0]
	if s.file == nil {
		if s.file, err = w.log.openTemporary(); err != nil {
			return err
		}
		b = append(b, header(packedVersion)...)
	}
	w.codes, w.blocks = codesOf(w.codes, w.batch), w.blocks[:0]
	for i := range w.batch {
		r := &w.batch[i]
		w.blocks, w.unpacked = append(w.blocks, r.Block), append(w.unpacked, r.Payload != nil)
		addTo(w.sum, r, r.Payload != nil)
	}
	w.complete(workers)
	if err := w.log.saveDictionaries(w.codes, func(*pack.Dictionary) {}); err != nil {
		return err
	}
	start, offset := len(b), s.size.Load()
	b = appendEntries(b, w.batch, w.codes)
	s.packed.noteAll(&w.spare, b[start:], offset+int64(start))
	s.size.Add(int64(len(b)))
	w.batch, w.batchBytes, w.buffer = w.batch[:0], 0, b
	_, err = s.file.WriteAt(b, offset)
	return err
}

// complete packs the records of the batch that have no code. A few among many take their neighbours' dictionary, so as to share frames.
func (w *packedWriter) complete(workers int) {
	var d *pack.Dictionary
	plain := 0
	for i := range w.codes {
		if w.codes[i].IsZero() {
			plain += w.batch[i].Size()
		} else {
			d = w.codes[i].Dictionary()
		}
	}
	if plain > w.batchBytes/10*9 {
		d = w.log.current.Load()
		w.log.packedSince.Add(int64(plain))
	}
	if d == nil || pack.Movable(w.codes) == len(w.codes) {
		return
	}
	w.packers = append(w.packers, make([]*pack.Packer, max(0, workers-len(w.packers)))...)
	work := func(i int) {
		if w.packers[i] == nil || w.packers[i].Dictionary() != d {
			w.packers[i] = pack.NewPacker(d, pack.Thorough)
		}
		from, to := i*len(w.codes)/workers, (i+1)*len(w.codes)/workers
		w.packers[i].Complete(w.blocks[from:to], w.codes[from:to])
	}
	var others sync.WaitGroup
	for i := 1; i < workers; i++ {
		others.Go(func() { work(i) })
	}
	work(0)
	others.Wait()
}

func addTo(sum *xxhash.Digest, r *Record, unpacked bool) {
	var room [12 + len(r.Signature)]byte
	_, _ = sum.Write(append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(room[:0], uint64(r.Position)), r.Stamp), r.Signature[:]...))
	if unpacked {
		_, _ = sum.Write(r.Payload)
	} else if r.Code != nil {
		_, _ = sum.Write(r.Code.Bytes())
	}
}

func (w *packedWriter) compare(ctx context.Context) error {
	sum, left := xxhash.New(), w.unpacked
	var room []byte
	err := w.out.scanEntries(int64(segmentHeaderSize), w.out.packed.EntriesEnd, false, func(e *entry, _, _ int64) error {
		room = room[:0]
		for i := 0; i < len(e.records) && len(left) > 0; i, left = i+1, left[1:] {
			detail := Outlined
			if left[0] {
				detail = Unpacked
			}
			r, err := e.record(i, detail, w.log.dictionaries, &room)
			if err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
			addTo(sum, &r, left[0])
		}
		return w.stopped(ctx)
	})
	if err == nil && sum.Sum64() != w.sum.Sum64() {
		return errMiswritten
	}
	return err
}

// codesOf returns the code of each record, which is zero unless a dictionary made it. It overwrites spare.
func codesOf(spare []pack.Code, records []Record) []pack.Code {
	codes := append(spare[:0], make([]pack.Code, len(records))...)
	for i := range records {
		if c := records[i].Code; c != nil && c.Dictionary() != nil {
			codes[i] = *c
		}
	}
	return codes
}

func appendEntries(b []byte, records []Record, codes []pack.Code) []byte {
	for n := 0; len(records) > 0; records, codes = records[n:], codes[n:] {
		b, n = appendEntry(b, records, codes)
	}
	return b
}

// saveDictionaries makes those of some codes durable, and then tells of each.
func (l *Log) saveDictionaries(codes []pack.Code, saved func(*pack.Dictionary)) error {
	var last *pack.Dictionary
	for i := range codes {
		if d := codes[i].Dictionary(); d != nil && d != last {
			if err := l.dictionaries.save(d); err != nil {
				return err
			}
			saved(d)
			last = d
		}
	}
	return nil
}
