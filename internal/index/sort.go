package index

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
)

// leastRadixSort is the number of entries from which counting beats comparing.
const leastRadixSort = 48

// sortRefs sorts entries by key, and keeps the order of equal keys. The keys
// agree in their first depth bytes, and each head is the 8 bytes after those.
// spare is as long as refs.
func (a arena) sortRefs(refs, spare []entryRef, depth int) {
	if len(refs) < leastRadixSort {
		a.sortByComparing(refs)
		return
	}
	unsorted := sortByHead(refs, spare)
	for len(refs) > 0 {
		n := 1
		for n < len(refs) && (refs[n].head^refs[0].head)&^unsorted == 0 {
			n++
		}
		if n > 1 && unsorted != 0 {
			a.sortRefs(refs[:n], spare[:n], depth)
		} else if n > 1 {
			a.sortTies(refs[:n], spare[:n], depth+headSize)
		}
		refs = refs[n:]
	}
}

// sortTies sorts entries with one head by what their keys have from depth on.
func (a arena) sortTies(refs, spare []entryRef, depth int) {
	head, anyLonger := refs[0].head, false
	for i := range refs {
		key := a.key(refs[i].at)
		refs[i].head, anyLonger = headOf(key[min(depth, len(key)):]), anyLonger || len(key) > depth
	}
	if anyLonger {
		a.sortRefs(refs, spare, depth)
	} else {
		a.sortByComparing(refs)
	}
	for i := range refs {
		refs[i].head = head
	}
}

func (a arena) sortByComparing(refs []entryRef) {
	slices.SortFunc(refs, func(x, y entryRef) int {
		if x.head != y.head {
			return cmp.Compare(x.head, y.head)
		}
		return cmp.Or(bytes.Compare(a.key(x.at), a.key(y.at)), cmp.Compare(x.at, y.at))
	})
}

// sortByHead is a stable radix sort, with one pass for each byte in which the heads differ.
// It stops at the first few of those, which tell most hashes apart, and returns the bits of any others.
func sortByHead(refs, spare []entryRef) (unsorted uint64) {
	differing, sorted := uint64(0), true
	for i, ref := range refs[1:] {
		differing, sorted = differing|(ref.head^refs[i].head), sorted && refs[i].head <= ref.head
	}
	if sorted {
		return 0
	}
	const mostPasses = 3
	unsorted = differing
	for passes := 0; passes < mostPasses && unsorted != 0; passes++ {
		unsorted &^= 0xff << ((bits.Len64(unsorted) - 1) &^ 7)
	}
	differing &^= unsorted
	from, to := refs, spare[:len(refs)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var next [256]int
		for _, ref := range from {
			next[byte(ref.head>>shift)]++
		}
		start := 0
		for digit, count := range next {
			next[digit], start = start, start+count
		}
		for _, ref := range from {
			digit := byte(ref.head >> shift)
			to[next[digit]] = ref
			next[digit]++
		}
		from, to = to, from
	}
	copy(refs, from)
	return unsorted
}
