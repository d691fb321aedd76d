package blocklog

import (
	"context"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
)

// The first dictionary is made from leastSample bytes of claims. Another is tried each time that this node has packed
// several times what the log holds, or leastRenewal, or in a large log half of its size. So 200 million claims have at most about 40.
const leastSample, leastRenewal = 256 << 10, 48 << 20

func (l *Log) renewalBytes() int64 { return max(min(6*l.renewedAt.Load(), leastRenewal), l.Bytes()/2) }

// resumeDictionary goes on with the last one that the files began to use.
func (l *Log) resumeDictionary() {
	if ids := l.neededDictionaries(); len(ids) > 0 {
		d, _ := l.dictionaries.get(ids[len(ids)-1]) // without it, another is made
		l.current.Store(d)
	}
	l.renewedAt.Store(l.Bytes())
	l.packedSince.Store(max(0, l.renewalBytes()-leastRenewal)) // or restarts would put it off for ever
	l.grownSince.Store(l.packedSince.Load())
}

// PackingDictionary returns the one to pack with, or nil while there is none. It never waits. Until that is next
// renewed, all that is appended counts as packed by this node.
func (l *Log) PackingDictionary() *pack.Dictionary {
	l.asked.Store(true)
	return l.current.Load()
}

func (l *Log) useDictionary(d *pack.Dictionary) {
	if d != nil {
		l.dictionaries.recall(d.ID(), d)
	}
	l.current.Store(d)
	l.renewedAt.Store(l.Bytes())
	l.packedSince.Store(0)
	l.grownSince.Store(0)
	l.asked.Store(false)
}

// renewalDue reports whether to try a new dictionary before so many more bytes are packed.
func (l *Log) renewalDue(more int64) bool {
	packed := l.packedSince.Load() + more
	if l.asked.Load() {
		packed = max(packed, l.grownSince.Load())
	}
	if l.current.Load() == nil {
		return packed > 0 && l.hasSample()
	}
	return packed >= l.renewalBytes()
}

// renew makes a dictionary from the claims in and before a file, and takes it up if it would pay for its room beside
// an old one, which may be nil. It needs rewriting.
func (l *Log) renew(ctx context.Context, last *segment, old *pack.Dictionary) error {
	sample, trial, err := l.sample(ctx, last)
	if err != nil {
		return err
	}
	d := pack.Train(sample)
	if old != nil && d != nil {
		before, after := packedShare(old, trial), packedShare(d, trial)
		room := len(dictionarySuffixes) * len(d.Bytes())
		l.renewedAt.Store(l.Bytes())
		if after > 0.98*before || (before-after)*float64(l.renewalBytes()) < 1.5*float64(room) {
			d = old
		}
	}
	l.useDictionary(d)
	return nil
}

// retire sees to it that nothing more is packed with any of some dictionaries. It needs rewriting.
func (l *Log) retire(ctx context.Context, ids []pack.DictionaryID) error {
	if !slices.Contains(ids, l.current.Load().ID()) {
		return nil
	} else if all := l.segments(); l.hasSample() {
		return l.renew(ctx, all[len(all)-1], nil)
	}
	l.useDictionary(nil)
	return nil
}

func (l *Log) hasSample() bool {
	return l.PlainBytes()-l.dropped.Load().bytesIn(everywhere) >= leastSample
}

func packedShare(d *pack.Dictionary, blocks []claim.Block) float64 {
	packed, plain := 1, 1
	for _, f := range pack.NewPacker(d, pack.Light).Pack(blocks) {
		packed += len(f.Bytes)
		for i := range f.Blocks {
			plain += f.Blocks[i].Size()
		}
	}
	return float64(packed) / float64(plain)
}

// sample draws evenly from the claims that are not dropped in a file, and in as many around it as a full sample needs.
// It sets a few aside for a trial.
func (l *Log) sample(ctx context.Context, last *segment) (sample, trial []claim.Block, err error) {
	all := l.segments()
	end := slices.Index(all, last) + 1
	first, total := end, int64(0)
	for ; first > 0 && total < pack.FullSample; first-- {
		total += l.livePlain(all[first-1])
	}
	for ; end < len(all) && total < pack.FullSample; end++ {
		total += l.livePlain(all[end])
	}
	var credit int64
	draw := func(r Record, _ bool) error {
		credit += pack.FullSample
		if credit < total {
			return nil
		}
		credit -= total
		if !r.unpack() {
			return ctx.Err()
		} else if (len(sample)+len(trial))%16 == 15 {
			trial = append(trial, r.Block)
		} else {
			sample = append(sample, r.Block)
		}
		return ctx.Err()
	}
	for _, s := range all[first:end] {
		if _, err := l.scanLasting(s, l.deadIn(s.Span), s.Span, draw); err != nil {
			return nil, nil, err
		}
	}
	return sample, trial, nil
}
