package identity

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
)

// A summary splits the records into buckets by the first byte of their ids, and
// gives a hash of each. One round trip then finds any difference: with 7,000
// records, one that differs costs the summary and about 27 records.
const (
	buckets     = 256
	bucketBytes = 16

	// summaryBytes is the length of every summary.
	summaryBytes = buckets * bucketBytes
)

type digests struct {
	// sorted has each bucket's records, by id.
	sorted  [buckets][]*record
	summary [summaryBytes]byte
	all     [sha256.Size]byte
	// membership is worked out when it is first asked for.
	membership func() [sha256.Size]byte
}

// update follows a change, which has added some records and then removed some. It writes to no list that d had.
func (d *digests) update(added, removed []*record) {
	var changed [buckets]bool
	own := func(r *record) *[]*record {
		if i := r.id[0]; !changed[i] {
			changed[i], d.sorted[i] = true, slices.Clone(d.sorted[i])
		}
		return &d.sorted[r.id[0]]
	}
	for _, r := range added {
		list := own(r)
		at, _ := slices.BinarySearchFunc(*list, r, func(a, b *record) int { return bytes.Compare(a.id[:], b.id[:]) })
		*list = slices.Insert(*list, at, r)
	}
	for _, r := range removed {
		list := own(r)
		*list = slices.DeleteFunc(*list, func(other *record) bool { return other == r })
	}
	var ids []byte
	for i, list := range &d.sorted {
		if !changed[i] && d.membership != nil {
			continue
		}
		ids = ids[:0]
		for _, r := range list {
			ids = append(ids, r.id[:]...)
		}
		hash := sha256.Sum256(ids)
		copy(bucket(d.summary[:], byte(i)), hash[:])
	}
	d.all, d.membership = sha256.Sum256(d.summary[:]), sync.OnceValue(d.ofMembership)
}

func (d *digests) ofMembership() [sha256.Size]byte {
	hash := sha256.New()
	for _, list := range &d.sorted {
		for _, r := range list {
			if r.Kind != address && r.Kind != retirement {
				hash.Write(r.id[:])
			}
		}
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

func bucket(summary []byte, i byte) []byte { return summary[int(i)*bucketBytes:][:bucketBytes] }

// Digest is equal on two nodes exactly when all their records are.
func (v *View) Digest() [sha256.Size]byte { return v.digests.all }

// MembershipDigest is equal on two nodes exactly when their records are, addresses and retirements aside.
func (v *View) MembershipDigest() [sha256.Size]byte { return v.digests.membership() }

// Summary describes the records to a peer whose Digest differs.
func (v *View) Summary() []byte { return v.digests.summary[:] }

// Differing returns every record that the peer which sent summary lacks, and a
// few that it has. Each follows those that it depends on, so the list may be
// cut into several calls of Registry.Add.
func (v *View) Differing(summary []byte) ([][]byte, error) {
	if len(summary) != summaryBytes {
		return nil, fmt.Errorf("a summary of records has %d bytes, not %d", summaryBytes, len(summary))
	}
	return toSend(v.records, func(r *record) bool {
		return !bytes.Equal(bucket(summary, r.id[0]), bucket(v.Summary(), r.id[0]))
	}), nil
}

// Since returns the records that have arrived since an older view of the same
// registry. Each follows those that it depends on.
func (v *View) Since(older *View) [][]byte {
	first := len(v.records)
	for first > 0 && older.byID[v.records[first-1].id] == nil {
		first--
	}
	return toSend(v.records[first:], func(*record) bool { return true })
}

// toSend lists some records, with those that take a node off the roster last. A peer that has had only
// a part of the list then knows of all the nodes that have come before it hears of any that has gone.
func toSend(records []*record, keep func(*record) bool) [][]byte {
	removes := func(r *record) bool { return r.Kind == retirement || r.Kind == nodeRevocation }
	return append(
		encodedWhere(records, func(r *record) bool { return !removes(r) && keep(r) }),
		encodedWhere(records, func(r *record) bool { return removes(r) && keep(r) })...)
}
