package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/packtest"
)

// dictionaries is all that a store may train, oldest first. Each takes several Pieces.
var dictionaries = sync.OnceValue(func() (all wire.Dictionaries) {
	blocks := packtest.Blocks(1, 2500)
	for i := range 12 {
		all = append(all, pack.Train(blocks[i:]))
	}
	return all
})

func (s *memStore) Dictionary(id pack.DictionaryID) *pack.Dictionary { return s.dictionaries.Find(id) }

func (s *memStore) PutDictionary(d *pack.Dictionary) {
	if !s.dictionaries.Has(d) {
		s.dictionaries = append(s.dictionaries, d)
	}
}

func (*memStore) PutOffPacking() {}

func (s *memStore) PackingDictionary() *pack.Dictionary {
	if s.dictionaries == nil {
		return nil
	}
	for _, d := range slices.Backward(dictionaries()) {
		if s.dictionaries.Has(d) {
			return d
		}
	}
	return nil
}

func (s *memStore) keepPacked(c int32, code pack.Code) {
	frame, n := pack.Join(nil, []pack.Code{code})
	if n > 0 {
		s.frames[c] = pack.Frame{Bytes: frame, Dictionary: code.Dictionary()}
		s.PutDictionary(code.Dictionary())
	}
}

func (n *node) train(number int) { n.store.PutDictionary(dictionaries()[number]) }

// packedWith counts the claims from one on that n has from others, by the number of their dictionary. Plain ones are under -1.
func (n *node) packedWith(from int) map[int]int {
	counts := map[int]int{}
	for c := int32(from); int(c) < len(n.w.claims); c++ {
		if n.store.holds(c) && n.w.claims[c].publisher != n {
			id := n.store.frames[c].Dictionary.ID()
			counts[slices.IndexFunc(dictionaries(), func(d *pack.Dictionary) bool { return d.ID() == id })]++
		}
	}
	return counts
}

// leaves returns the nodes that have no child.
func (w *world) leaves() []*node {
	return slices.DeleteFunc(w.awake(), func(n *node) bool { return n.status().Children > 0 })
}

// packsWith runs the lab, and fails unless all that the first tree brings its leaves has one dictionary. What the second
// root sends when the first is late may be plain, and so may a parent's own claim, which it can send from its log.
func (w *world) packsWith(number int) {
	w.t.Helper()
	from, with, all := int32(len(w.claims)), 0, 0
	w.run(5 * time.Second)
	for _, n := range w.leaves() {
		for _, run := range n.store.runs {
			for _, c := range n.store.log[run.From:run.To] {
				if c < from || n.uplink() == nil || run.Source != n.uplink().process {
					continue
				}
				if by := w.claims[c].publisher; by.process == run.Source && by.uplink() != nil && by.store.frames[c].Dictionary == nil && n.store.frames[c].Dictionary == nil {
					continue
				}
				all++
				if n.store.frames[c].Dictionary.ID() == dictionaries()[number].ID() {
					with++
				}
			}
		}
	}
	if with < all || all == 0 {
		w.t.Fatalf("%d of the %d claims that reached the leaves have dictionary %d", with, all, number)
	}
}

// countPieces counts the bytes of dictionaries that are sent from now on.
func (w *world) countPieces() *int {
	bytes := new(int)
	for _, n := range w.all {
		n.tamper = func(m wire.Message) wire.Message {
			if piece, is := m.(*wire.Piece); is {
				*bytes += len(piece.Bytes)
			}
			return m
		}
	}
	return bytes
}

// shunCounter reads the nodes' warnings.
type shunCounter int

func (c *shunCounter) Write(line []byte) (int, error) {
	*c += shunCounter(bytes.Count(line, []byte("a peer misbehaved")))
	return len(line), nil
}

func packingLab(t *testing.T, s setup) *world {
	w := running(t, s)
	w.all[0].train(0)
	w.run(5 * time.Second)
	return w
}

func TestANewDictionaryReachesEachNodeOnceBeforeItsFirstUse(t *testing.T) {
	t.Parallel()
	w := packingLab(t, setup{rate: 200})
	w.packsWith(0)
	before, _ := w.measure(5 * time.Second)
	from, pieces := len(w.claims), w.countPieces()
	w.all[0].train(1)
	during, _ := w.measure(5 * time.Second)
	for _, n := range w.leaves() {
		if counts := n.packedWith(from); counts[-1] > (len(w.claims)-from)/20 {
			t.Fatalf("during the change, rank %d got %v", n.rank, counts)
		}
	}
	w.packsWith(1)
	atMost(t, "delay during the change", during, before+15*time.Millisecond)
	if want := (w.nodes - 1) * len(dictionaries()[1].Bytes()); *pieces != want {
		t.Errorf("%d bytes of the dictionary were sent, want %d", *pieces, want)
	}
}

func TestPackingOutlastsItsRoot(t *testing.T) {
	t.Parallel()
	w := packingLab(t, setup{nodes: 30, rate: 200})
	w.all[0].wipe()
	w.run(5 * time.Second)
	w.packsWith(0)
	w.all[0].start()
	w.within(30*time.Second, "ready", w.allReady)
	w.run(10 * time.Second)
	w.packsWith(0)
}

func TestBothSidesOfASplitPackAndHealPacked(t *testing.T) {
	t.Parallel()
	w := packingLab(t, setup{nodes: 6, rate: 1200}) // publishers pack, since these stores do not pack what a keeper got plain
	w.split(w.isolate(w.all[3:]))
	w.run(10 * time.Second)
	w.all[0].train(1)
	for _, n := range w.all[3:] {
		n.train(2)
	}
	w.run(2 * time.Second)
	from := len(w.claims)
	w.run(10 * time.Second)
	w.heal()
	w.converge(30 * time.Second)
	for _, n := range w.leaves() {
		if counts := n.packedWith(from); min(counts[1], counts[2]) < (len(w.claims)-from)/5 {
			t.Errorf("rank %d has %v", n.rank, counts)
		}
	}
	w.rate = 200
	w.run(10 * time.Second)
	w.packsWith(2)
}

func TestAWipedNodeRefillsPackedThroughManyDictionaries(t *testing.T) {
	t.Parallel()
	w := packingLab(t, setup{nodes: 3, rate: 1000})
	for number := range wire.MaxOffers + 2 {
		w.all[0].train(number)
		w.run(6 * time.Second)
	}
	w.converge(10 * time.Second)
	n := w.all[1]
	n.wipe()
	n.start()
	w.converge(30 * time.Second)
	counts := n.packedWith(0)
	t.Log(counts)
	atMost(t, "claims that came plain", counts[-1], len(w.claims)/8)
}

func TestABusyPublisherPacksItsOwnClaims(t *testing.T) {
	t.Parallel()
	w := packingLab(t, setup{nodes: 4, rate: 2000})
	w.citesHeld = true // a pending claim is sent plain
	from := len(w.claims)
	w.run(3 * time.Second)
	for _, n := range w.roots() { // the second packs nothing, and has its claims straight from their publishers
		atMost(t, "claims that came plain", n.packedWith(from)[-1], 0)
	}
}

func TestAPeerCannotFillADiskWithDictionaries(t *testing.T) {
	t.Parallel()
	w := packingLab(t, setup{nodes: 2, rate: 20})
	for number := range dictionaries() {
		w.all[0].train(number)
		w.run(2 * time.Second)
	}
	w.converge(10 * time.Second)
	atMost(t, "dictionaries taken", len(w.all[1].store.dictionaries), 8)
}

func TestAFalseDictionaryIsNotTaken(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5, rate: 50})
	liar, lies := w.all[0], 0
	liar.lie(func(m wire.Message) wire.Message {
		if offer, is := m.(*wire.Offer); is {
			offer.ID = dictionaries()[1].ID()
			lies++
		}
		return m
	})
	liar.train(0)
	w.run(10 * time.Second)
	w.rate = 0
	w.within(30*time.Second, "agreed", w.agreeAmong(len(w.claims), func(n *node) bool { return n != liar }))
	if lies == 0 || slices.ContainsFunc(w.all[1:], func(n *node) bool { return len(n.store.dictionaries) > 0 }) {
		t.Errorf("after %d false offers, a node has taken one", lies)
	}
}

func TestRandomFaultsWhileDictionariesChange(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 16, 40} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			w := packingLab(t, setup{nodes: nodes, hosts: 1 + nodes/3, rate: 50})
			const last = 5
			for number := range last + 1 {
				w.after(time.Duration(number)*10*time.Second, func() { w.all[number%3].train(number) })
			}
			w.randomFaults(time.Minute)
			w.converge(60 * time.Second)
			w.within(60*time.Second, "one tree", w.oneTree)
			atMost(t, "peers shunned", int(w.shunned), 0)
			w.must(unless(slices.ContainsFunc(w.all, func(n *node) bool { return len(n.store.frames) > 0 })))
		})
	}
}
