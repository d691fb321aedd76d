package packing

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/packtest"
)

func TestWhoPacks(t *testing.T) {
	blocks := packtest.Blocks(1, 400)
	d := pack.Train(blocks)
	for name, c := range map[string]struct {
		rate, burst       int
		root, busy, packs bool
	}{
		"a publisher in a lab of 100": {rate: 10, burst: 53},
		"a publisher in a lab of 16":  {rate: 64, burst: 333, packs: true},
		"a busy publisher":            {rate: 64, burst: 333, busy: true},
		"a busy root":                 {rate: 10, burst: 53, root: true, busy: true, packs: true},
	} {
		p, packed := NewPacker(func() int { return 1 }), false
		for second := range 40 {
			claims := c.rate
			if second%20 < 3 {
				claims = c.burst
			}
			packed = p.Pack(blocks[:claims]) != nil || packed
			if p.steer(d, time.Second, c.root, c.busy) {
				p.use(d)
			}
		}
		if packed != c.packs {
			t.Errorf("%s: packed is %v", name, packed)
		}
	}
}
