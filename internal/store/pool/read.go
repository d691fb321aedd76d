package pool

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
)

// Waiting is a block that was in the pool when it was read.
type Waiting struct {
	ID    claim.ID
	Block claim.Block
	Claim claim.Claim
	// These are as in Orphan.
	Source          uint64
	Copy, InTransit bool
}

// Cached reports whether it loses its hold on its parents once it is old: it is a copy, and no retraction.
func (w *Waiting) Cached() bool { return w.Copy && w.Claim.Kind != claim.Retract }

// Find returns the block with an id, or nil.
func (p *Pool) Find(id *claim.ID) (*Waiting, error) {
	p.mu.Lock()
	slot := p.find(id)
	p.mu.Unlock()
	w, err := p.At(slot)
	if w == nil || w.ID != *id {
		return nil, err
	}
	return w, nil
}

// At returns the block in a slot, or nil.
func (p *Pool) At(slot Slot) (*Waiting, error) {
	if slot == 0 {
		return nil, nil
	}
	w := new(Waiting)
	if ok, err := p.Read(p.Reader(), slot, w); !ok {
		return nil, err
	}
	return w, nil
}

// Reader returns a reader for a series of calls to Read.
func (p *Pool) Reader() *blocklog.Reader { return p.log.Reader() }

// Read is At with reading ahead, and into the caller's memory. It reports whether it has filled that.
func (p *Pool) Read(reader *blocklog.Reader, slot Slot, w *Waiting) (bool, error) {
	record, ok, err := p.record(reader, slot)
	if !ok {
		return false, err
	}
	*w = Waiting{Block: record.Block, Source: p.entryAt(slot).source}
	w.Copy, w.InTransit = ReadStamp(record.Stamp)
	var decoder claim.Decoder
	if err := decoder.Decode(record.Payload, &w.Claim, &w.ID); err != nil {
		return false, damaged(err)
	}
	return true, nil
}

// Scan visits the blocks from a slot on, until visit returns false. It returns the slot from which
// to go on, or 0 at the end. What visit is given is valid during the call only.
func (p *Pool) Scan(from Slot, visit func(*Waiting) bool) (next Slot, err error) {
	reader, w := p.log.ReusingReader(), new(Waiting)
	for slot := p.Next(from, ""); slot != 0; slot = p.Next(slot+1, "") {
		if ok, err := p.Read(reader, slot, w); err != nil {
			return 0, err
		} else if ok && !visit(w) {
			return slot + 1, nil
		}
	}
	return 0, nil
}

// record follows a block that a compaction moves while it is being read.
func (p *Pool) record(reader *blocklog.Reader, slot Slot) (record blocklog.Record, ok bool, err error) {
	for tried := blocklog.Position(0); ; {
		e := p.entryAt(slot)
		switch e.position {
		case 0:
			return record, false, nil
		case tried:
			return record, false, damaged(err)
		}
		if record, err = reader.ReadSized(e.position, int(e.size)+blocklog.RecordOverhead); err == nil {
			return record, true, nil
		}
		tried = e.position
	}
}

func (p *Pool) position(slot Slot) blocklog.Position { return p.entryAt(slot).position }

// entryAt returns zeros for a slot that is free.
func (p *Pool) entryAt(slot Slot) entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slot == 0 || slot >= p.slots {
		return entry{}
	}
	return *p.entry(slot)
}

// Next returns the first slot from one on that holds a block of an origin or, for "", of any. It returns 0 at the end.
func (p *Pool) Next(slot Slot, origin string) Slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	for slot = max(slot, 1); slot < p.slots; slot++ {
		if e := p.entry(slot); e.position != 0 && (origin == "" || p.accounts[e.account].origin == origin) {
			return slot
		}
		if slot%chunkSlots == 0 { // let the writer in
			p.mu.Unlock()
			p.mu.Lock()
		}
	}
	return 0
}

// Holds reports whether the pool very probably holds an id.
func (p *Pool) Holds(id *claim.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.find(id) != 0
}
