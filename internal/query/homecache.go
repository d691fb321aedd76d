package query

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// sharedHome is one that readers keep for each other. A reader takes its lock last, but for the cache's.
type sharedHome struct {
	mu sync.Mutex
	home
	// size is its bytes, and asked the turn at which it was last asked for. The cache's lock guards them.
	size  int
	asked uint64
}

type homeKey struct {
	finding, edition, applied, dropped uint64
	group                              claim.Digest
}

// homes keeps those that have been asked for, a group's under each of its names.
// Each time that they have grown by mostHomeBytes, it forgets all but a few large ones.
type homes struct {
	mu    sync.Mutex
	kept  map[homeKey]*sharedHome
	grown int
	// turn counts the calls of get, and swept is the turn at which it last forgot any.
	turn, swept uint64
}

const mostHomeBytes, largeHomeBytes, mostLargeHomeBytes = 64 << 20, 8 << 20, 256 << 20

// get returns a home, which may be empty, and its bytes.
func (c *homes) get(key homeKey) (h *sharedHome, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept[key] == nil {
		if c.kept == nil || c.grown > mostHomeBytes {
			c.sweep()
		}
		c.kept[key] = new(sharedHome)
	}
	c.turn++
	h = c.kept[key]
	h.asked = c.turn
	return h, h.size
}

// sweep keeps the large homes that were asked for since the last, since each would take a reader long to load. The latest stays whatever its size.
func (c *homes) sweep() {
	stays := map[*sharedHome]bool{}
	for _, h := range c.kept {
		if h.size >= largeHomeBytes && h.asked > c.swept {
			stays[h] = true
		}
	}
	latestFirst := func(a, b *sharedHome) int { return cmp.Compare(b.asked, a.asked) }
	bytes := 0
	for i, h := range slices.SortedFunc(maps.Keys(stays), latestFirst) {
		bytes += h.size
		stays[h] = i == 0 || bytes <= mostLargeHomeBytes
	}
	kept := map[homeKey]*sharedHome{}
	for key, h := range c.kept {
		if stays[h] {
			kept[key] = h
		}
	}
	c.kept, c.grown, c.swept = kept, 0, c.turn
}

// grow notes that a home has gained some bytes, and some names.
func (c *homes) grow(key homeKey, h *sharedHome, bytes int, names []runName) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.grown, h.size = c.grown+bytes, h.size+bytes
	for _, name := range names {
		key.group = name.digest
		c.kept[key] = h
	}
}

type heldHome struct {
	finding     uint64
	signerTable *counting.SignerTable
	group       claim.Digest // one of its names, if the finding is large
}

// heldHomes gives a request the same home each time, so that large ones which push each other out of the cache are loaded once.
// It starts again once they are too many or too large.
type heldHomes struct {
	byName  map[heldHome]*sharedHome
	counted map[*sharedHome]bool
	bytes   int
}

func (held *heldHomes) add(of heldHome, h *sharedHome, size int) {
	const mostHeld = 4096
	if !held.counted[h] {
		if held.byName == nil || len(held.counted) >= mostHeld || held.bytes > mostLargeHomeBytes {
			*held = heldHomes{byName: map[heldHome]*sharedHome{}, counted: map[*sharedHome]bool{}}
		}
		held.counted[h], held.bytes = true, held.bytes+size
	}
	held.byName[of] = h
}

func (v *View) homeKey(of heldHome) homeKey {
	return homeKey{of.finding, v.Tally.Edition, of.signerTable.Applied(), v.Dropped, of.group}
}

func (v *View) sharedHome(of heldHome) *sharedHome {
	h, size := v.heldHomes.byName[of], 0
	if h != nil {
		return h
	}
	if v.hasRecordsOf(of.signerTable) {
		h, size = v.homes.get(v.homeKey(of))
	} else {
		h = new(sharedHome)
	}
	v.heldHomes.add(of, h, size)
	return h
}

// shareHome counts what a home has grown by, and has its new names lead to it. Each root of a group would else load all of it again.
func (v *View) shareHome(of heldHome, h *sharedHome, grown int) {
	names := h.excerpt.runs.names[h.shared:]
	if grown == 0 && len(names) == 0 {
		return
	}
	h.shared += len(names)
	if v.hasRecordsOf(of.signerTable) {
		v.homes.grow(v.homeKey(of), h, grown, names)
	}
	v.heldHomes.bytes += grown
	for _, name := range names {
		of.group = name.digest
		v.heldHomes.add(of, h, h.bytes())
	}
}
