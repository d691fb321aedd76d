package blocklog

import (
	"context"
	"math"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
)

// The first dictionary is made from leastSample bytes of claims. Another is tried each time that this node has packed
// several times what the log holds, or leastRenewal, or in a large log its size. So 200 million claims have at most about 30.
const leastSample, leastRenewal = 256 << 10, 48 << 20

// renewalBytes goes by the size that the log will have once it is packed, or one that has fallen behind would seldom renew.
func (l *Log) renewalBytes() int64 {
	return max(min(6*l.renewedAt.Load(), leastRenewal), min(l.Bytes(), l.PlainBytes()/3))
}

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
	best, now := old, trialOutcome{share: 1, sampled: bytesOf(sample)}
	if old != nil {
		now.share = packedShare(old, trial)
	}
	if old == nil || math.Abs(now.share-l.lastTrial.share) > 0.04*now.share || now.sampled > l.lastTrial.sampled*3/2 {
		l.renewedAt.Store(l.Bytes())
		if d := pack.Train(sample); d != nil {
			share, room := packedShare(d, trial), len(dictionarySuffixes)*len(d.Bytes())
			if old == nil || share < 0.98*now.share && (now.share-share)*float64(3*l.renewalBytes()) > float64(room) {
				best, now.share = d, share
			}
		}
		l.lastTrial = now
	}
	l.useDictionary(best)
	return nil
}

// trialOutcome is the share of their size that a dictionary left of some claims, and how large a sample there was. While
// both stay about the same, no new one is made.
type trialOutcome struct {
	share   float64
	sampled int
}

func bytesOf(blocks []claim.Block) (bytes int) {
	for i := range blocks {
		bytes += blocks[i].Size()
	}
	return bytes
}

func (l *Log) hasSample() bool {
	return l.PlainBytes()-l.dropped.Load().BytesIn(everywhere) >= leastSample
}

func packedShare(d *pack.Dictionary, blocks []claim.Block) float64 {
	packed := 1
	for _, f := range pack.NewPacker(d, pack.Light).Pack(blocks) {
		packed += len(f.Bytes)
	}
	return float64(packed) / float64(1+bytesOf(blocks))
}

// sample draws evenly from the claims that are not dropped in a file, and in as many around it as a full sample needs.
// It sets a few aside for a trial.
func (l *Log) sample(ctx context.Context, last *segment) (sample, trial []claim.Block, err error) {
	all := l.segments()
	end := slices.Index(all, last) + 1
	wanted := min(max(l.PlainBytes()/6, pack.FullSample/2), pack.FullSample) // a small node has little memory
	first, total := end, int64(0)
	for ; first > 0 && total < wanted; first-- {
		total += l.livePlain(all[first-1])
	}
	for ; end < len(all) && total < wanted; end++ {
		total += l.livePlain(all[end])
	}
	var credit int64
	draw := func(r Record, _ bool) error {
		credit += wanted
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
		if _, err := l.scanLasting(s, l.deadIn(s.Span), s.Span, draw); err != nil && !IsUnreadable(err) {
			return nil, nil, err
		}
	}
	return sample, trial, nil
}
