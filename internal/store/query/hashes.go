package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// HasHash reports whether any claim of a finding has a hash, the half of its id after the dash.
// No table goes by hashes alone, so it goes over the first bytes of each claim's hash, and reads only those that match.
func (q *Queries) HasHash(id claim.FindingID, hash [sha256.Size]byte) (bool, error) {
	return answer(context.Background(), q, func(v *view) (bool, error) {
		finding, found, err := v.ix.Find(&id)
		if !found || err != nil {
			return false, err
		}
		list := v.tagLists.get(finding)
		list.mu.Lock()
		defer list.mu.Unlock()
		if err := list.extend(v, finding); err != nil {
			return false, err
		}
		for i, tag := range list.tags {
			if tag != [tally.TagSize]byte(hash[:]) || !v.Holds(list.seqs[i]) {
				continue
			}
			if held, err := v.idOf(list.seqs[i]); err != nil || held.Hash() == hash {
				return err == nil, err
			}
		}
		return false, nil
	})
}

// tagList is a finding's claims below the seq next, each with the first bytes of its hash. It is only
// appended to, so it may list claims that a reader's moment has dropped, or has yet to accept.
type tagList struct {
	mu   sync.Mutex
	next uint64
	seqs []uint64
	tags [][tally.TagSize]byte
}

func (l *tagList) extend(v *view, finding uint64) (err error) {
	walkErr := v.ix.EachInFinding(finding, l.next, func(r *tally.Row) bool {
		var tag [tally.TagSize]byte
		if tag, err = v.ix.Tag(r.Seq); err == nil {
			l.next, l.seqs, l.tags = r.Seq+1, append(l.seqs, r.Seq), append(l.tags, tag)
			v.tagLists.bytes.Add(taggedBytes)
		}
		return err == nil
	})
	return cmp.Or(err, walkErr)
}

// tagLists keeps the lists that were asked for, so that a publish reads only the claims that came since the last.
// It forgets them all each time that mostTagListBytes have been added.
type tagLists struct {
	mu    sync.Mutex
	kept  map[uint64]*tagList
	bytes atomic.Int64
}

const taggedBytes, tagListBytes, mostTagListBytes = 8 + tally.TagSize, 128, 16 << 20

func (c *tagLists) get(finding uint64) *tagList {
	c.mu.Lock()
	defer c.mu.Unlock()
	if list := c.kept[finding]; list != nil {
		return list
	}
	if c.kept == nil || c.bytes.Add(tagListBytes) > mostTagListBytes {
		c.kept = map[uint64]*tagList{}
		c.bytes.Store(0)
	}
	c.kept[finding] = new(tagList)
	return c.kept[finding]
}
