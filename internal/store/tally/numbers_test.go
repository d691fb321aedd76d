package tally

import (
	"bytes"
	"cmp"
	"testing"
)

func FuzzNumbersReadBackAndKeepTheirOrder(f *testing.F) {
	for shift := range 64 {
		f.Add(uint64(1)<<shift-1, uint64(1)<<shift)
	}
	f.Fuzz(func(t *testing.T, a, b uint64) {
		var n [3]uint64
		if rest, err := readSparse(appendSparse(nil, a, 0, b, a), n[:]); n != [3]uint64{a, 0, b} || len(rest) > 0 || err != nil {
			t.Errorf("sparse numbers read back as %v (%v)", n, err)
		}
		if clock := timeBase(a).clock(timeBase(a).short(b)); clock != b {
			t.Errorf("a clock reads back as %d", clock)
		}
		a, b = min(a, mostSeq), min(b, mostSeq)
		for d, order := range map[direction]int{rising: cmp.Compare(a, b), falling: cmp.Compare(b, a)} {
			got, rest := d.cut(append(d.append(nil, a), 7))
			if got != a || len(rest) != 1 || bytes.Compare(d.append(nil, a), d.append(nil, b)) != order {
				t.Errorf("%d reads back as %d, or is out of order with %d", a, got, b)
			}
		}
	})
}

func FuzzValuesCauseNoPanic(f *testing.F) {
	var b openBlock
	c := newCodec()
	b.add(5, 6, []byte("subject"))
	f.Add(b.appendStored(c, nil))
	f.Add(b.appendTo(nil))
	f.Fuzz(func(_ *testing.T, value []byte) {
		if b, err := parseStored(1, value); err == nil && b.expand(c, new(BlockRoom)) == nil {
			b.Each(func(uint64, uint32, []byte) {})
		}
		_, _ = parseOpenBlock(value)
		_, _ = new(Index).parseHead(1, value, true)
		_ = new(CoveringEntry).readFirst(1, "", 2, value)
		_ = new(CoveringEntry).readLater(1, 2, value)
	})
}
