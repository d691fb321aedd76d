package packing

import (
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
)

const (
	// A node packs up to bytesPerCore a second for each of its cores, which is about an eighth of their time. It may save
	// up for mostSaved, which bounds how long a call takes.
	bytesPerCore = 6 << 20
	mostSaved    = 250 * time.Millisecond
	// A dictionary's index costs up to 8 MiB, and as much time as packing 2 MB. So only a node that is given over leastRate bytes
	// a second makes one, once it has been given leastWanted more than that. In a large lab, that is the roots alone.
	leastRate, leastWanted = 32 << 10, 96 << 10
	// A claim counts for at least usualClaim bytes of those.
	usualClaim = 1 << 10
	// shareBytes is the least that is worth another core.
	shareBytes = 32 << 10
)

// Packer packs claims with the lab's dictionary, while the node has time to spare. It is safe for concurrent use.
type Packer struct {
	countCores func() int

	mu sync.Mutex
	// dictionary is nil until it has been indexed. idle has its packers, by effort.
	dictionary *pack.Dictionary
	idle       [pack.Thorough + 1][]*pack.Packer
	// budget is the bytes that may be packed now, and wanted those lately given beyond leastRate.
	budget, wanted int
	cores          int
	root           bool
}

// NewPacker returns one that packs nothing until a Table steers it. Cores counts those that the node may use now.
func NewPacker(cores func() int) *Packer { return &Packer{countCores: cores} }

func perSecond(rate int, d time.Duration) int { return int(float64(rate) * d.Seconds()) }

// steer takes the time that has passed, and reports whether the lab's dictionary should be indexed. A root packs however
// busy it is, since each claim that it leaves plain is packed by every node.
func (p *Packer) steer(lab *pack.Dictionary, elapsed time.Duration, root, busy bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.root, p.cores, busy = root, p.countCores(), busy && !root
	rate := p.cores * bytesPerCore
	p.budget = min(p.budget+perSecond(rate, elapsed), perSecond(rate, mostSaved))
	if busy {
		p.budget = 0
	}
	p.wanted = min(max(0, p.wanted-perSecond(leastRate, elapsed)), 2*leastWanted)
	stale := lab != nil && p.dictionary.ID() != lab.ID()
	if stale && !root && p.wanted < leastWanted {
		p.dictionary = nil
		clear(p.idle[:])
		return false
	}
	return stale && !busy
}

// use indexes a dictionary, and then packs with it.
func (p *Packer) use(d *pack.Dictionary) {
	first := pack.NewPacker(d, pack.Thorough)
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.idle[:])
	p.dictionary, p.idle[pack.Thorough] = d, []*pack.Packer{first}
}

// Pack returns frames of the first of some blocks, as many as the budget allows. Their Blocks are parts of the slice given.
func (p *Packer) Pack(blocks []claim.Block) []pack.Frame {
	p.mu.Lock()
	d, effort, n, bytes := p.dictionary, pack.Thorough, 0, 0
	for i := range blocks {
		size := blocks[i].Size()
		p.wanted += max(size, usualClaim)
		if d != nil && n == i && size <= p.budget && len(blocks[i].Payload) <= claim.MaxPayload {
			n, bytes, p.budget = n+1, bytes+size, p.budget-size
		}
	}
	if 2*p.budget < perSecond(p.cores*bytesPerCore, mostSaved) {
		effort = pack.Light
	}
	shares := min(p.cores, bytes/shareBytes, n)
	p.mu.Unlock()
	if n == 0 {
		return nil
	} else if shares <= 1 {
		return p.packWith(d, effort, blocks[:n])
	}
	frames := make([][]pack.Frame, shares)
	var all sync.WaitGroup
	for i := range frames {
		all.Go(func() { frames[i] = p.packWith(d, effort, blocks[n*i/shares:n*(i+1)/shares]) })
	}
	all.Wait()
	return slices.Concat(frames...)
}

func (p *Packer) packWith(d *pack.Dictionary, effort pack.Effort, blocks []claim.Block) []pack.Frame {
	var packer *pack.Packer
	p.mu.Lock()
	if idle := p.idle[effort]; p.dictionary == d && len(idle) > 0 {
		packer, p.idle[effort] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	p.mu.Unlock()
	if packer == nil {
		packer = pack.NewPacker(d, effort)
	}
	frames := packer.Pack(blocks)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dictionary == d && len(p.idle[effort]) <= p.cores {
		p.idle[effort] = append(p.idle[effort], packer)
	}
	return frames
}

// Complete returns frames with the same blocks, in which those that were plain are packed as far as the budget allows.
func (p *Packer) Complete(frames []pack.Frame) (all []pack.Frame) {
	for _, f := range frames {
		if f.Bytes == nil {
			for _, packed := range p.Pack(f.Blocks) {
				all, f.Blocks = append(all, packed), f.Blocks[len(packed.Blocks):]
			}
		}
		all = append(all, f)
	}
	return all
}

func (p *Packer) isRoot() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.root
}
