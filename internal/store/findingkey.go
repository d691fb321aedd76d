package store

import (
	"encoding/binary"

	"tallowreach.example/echomem/claim"
)

// findingSlot is a key of the findings table.
type findingSlot [8]byte

// findFinding returns the finding with an id, or else the free slot for it. The
// table keeps only the start of each id, so a match is confirmed from the log,
// and a finding whose slot is taken has the next.
func (v view) findFinding(id claim.FindingID) (finding uint32, found bool, free findingSlot, err error) {
	for slot := binary.BigEndian.Uint64(id[:]); ; slot++ {
		binary.BigEndian.PutUint64(free[:], slot)
		if finding, found, err = getSeq(v.ix.findings, free[:]); !found || err != nil {
			return 0, false, free, err
		}
		first, err := v.load(finding)
		if err != nil || first.Finding() == id {
			return finding, true, free, err
		}
	}
}

// findingCache spares a read of the log for a finding that the writer met lately.
type findingCache [1 << 12]struct {
	id      claim.FindingID
	finding uint32
}

func (c *findingCache) place(id claim.FindingID) int { return (int(id[0])<<8 | int(id[1])) % len(c) }

// remember needs the write lock.
func (c *findingCache) remember(id claim.FindingID, finding uint32) {
	entry := &c[c.place(id)]
	entry.id, entry.finding = id, finding
}

// find is view.findFinding through the cache.
func (c *findingCache) find(v view, id claim.FindingID) (finding uint32, found bool, free findingSlot, err error) {
	if entry := &c[c.place(id)]; entry.id == id {
		return entry.finding, true, free, nil
	}
	return v.findFinding(id)
}
