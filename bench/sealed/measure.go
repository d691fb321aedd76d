package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"text/tabwriter"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim"
)

const pageSize = 4 << 10

// trial is a design and its figures.
type trial struct {
	design
	name   string
	blocks []claim.Block

	packing, scanning, reading []float64   // µs a claim, by segment
	reads                      []int       // by claim
	needs                      map[int]int // how many claims need each page
}

// timed returns the thread's CPU for some work on a segment, in µs a claim.
func timed(work func()) float64 {
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // it fails only for a bad argument
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return float64(after.Nano()-before.Nano()) / 1e3 / inSegment
}

// measure adds a segment, times it and checks it.
func (t *trial) measure(first int) (err error) {
	order := rand.New(rand.NewPCG(*seed, uint64(first))).Perm(inSegment)
	t.packing = append(t.packing, timed(func() { t.add(first) }))
	t.scanning = append(t.scanning, timed(func() { err = t.scan(first, func(claim.Block) {}) }))
	t.reading = append(t.reading, timed(func() {
		for i := 0; i < inSegment && err == nil; i++ {
			_, err = t.read(first+order[i], func(int, int) {})
		}
	}))
	return errors.Join(err, t.checkInOrder(first), t.checkAlone(first))
}

func same(a, b claim.Block) bool {
	return a.Signature == b.Signature && bytes.Equal(a.Payload, b.Payload)
}

func (t *trial) checkInOrder(first int) error {
	next, right := first, 0
	err := t.scan(first, func(b claim.Block) {
		if same(b, t.blocks[next]) {
			right++
		}
		next++
	})
	if err == nil && right != inSegment {
		return fmt.Errorf("a scan gave back %d claims of %d", right, inSegment)
	}
	return err
}

// checkAlone also notes what each claim needs.
func (t *trial) checkAlone(first int) error {
	if t.needs == nil {
		t.needs = map[int]int{}
	}
	for number := first; number < first+inSegment; number++ {
		var pages []int
		reads := 0
		b, err := t.read(number, func(at, size int) {
			reads++
			for page := at / pageSize; at >= 0 && page*pageSize < at+size; page++ { // the unmeasured segment is below 0
				pages = append(pages, page)
			}
		})
		if err != nil || !same(b, t.blocks[number]) {
			return errors.Join(err, fmt.Errorf("claim %d did not come back", number))
		}
		t.reads = append(t.reads, reads)
		slices.Sort(pages)
		for _, page := range slices.Compact(pages) {
			t.needs[page]++
		}
	}
	return nil
}

func sorted[T cmp.Ordered](values []T) []T { return slices.Sorted(slices.Values(values)) }

func medianAndRange(values []float64) string {
	v, n := sorted(values), len(values)
	return fmt.Sprintf("%.1f (%.1f-%.1f)", (v[(n-1)/2]+v[n/2])/2, v[0], v[n-1])
}

func meanAndTail(values []int) string {
	v, n, sum := sorted(values), len(values), 0
	for _, x := range v {
		sum += x
	}
	return fmt.Sprintf("%.1f, %d, %d", float64(sum)/float64(n), v[n*99/100], v[n-1])
}

func report(text string, trials []*trial, book *Book) error {
	blocks, plain := trials[0].blocks[inSegment:], 0
	for _, b := range blocks {
		plain += b.Size()
	}
	each := func(bytes int) float64 { return float64(bytes) / float64(len(blocks)) }
	fmt.Printf("\n%s: %d claims of %.1f bytes\nsealed, by part:", text, len(blocks), each(plain))
	for part, name := range []string{"signature", "parents", "fixed", "subject", "verdict", "body", "uri", "hashes", "framing"} {
		fmt.Printf(" %s %.1f", name, each(book.Bits[part]/8))
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	table := "\n\tbytes\tof which 2 books\tplus ids\tpack µs\tin order µs\tone µs\treads: mean, p99, most\tlost with a page: mean, p99, most\n"
	for _, t := range trials {
		claims, ids, shared := t.size()
		table += fmt.Sprintf("%s\t%.1f\t%.1f\t%.1f\t%s\t%s\t%s\t%s\t%s\n", t.name, each(claims+2*shared), each(2*shared), each(ids),
			medianAndRange(t.packing), medianAndRange(t.scanning), medianAndRange(t.reading),
			meanAndTail(t.reads), meanAndTail(slices.Collect(maps.Values(t.needs))))
	}
	_, err := fmt.Fprint(w, table)
	return errors.Join(err, w.Flush())
}
