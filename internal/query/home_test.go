package query

import "testing"

func TestALargeHomeIsKeptWhileItIsAskedFor(t *testing.T) {
	var c homes
	load := func(finding uint64, bytes int) *sharedHome {
		h, size := c.get(homeKey{finding: finding})
		c.grow(homeKey{finding: finding}, h, bytes-size, nil)
		return h
	}
	hot := load(0, 2*mostHomeBytes)
	for finding := range uint64(300) {
		if load(finding+1, 1<<20); load(0, 2*mostHomeBytes) != hot {
			t.Fatal("it was forgotten after", finding+1, "others")
		}
	}
	for finding := range uint64(300) {
		load(finding+1000, 1<<20)
	}
	if c.kept[homeKey{}] != nil || len(c.kept) > mostHomeBytes>>20+1 {
		t.Error("once it is not asked for, the homes are", len(c.kept), "and it is kept:", c.kept[homeKey{}] != nil)
	}
}
