package identity

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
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
	summary         [summaryBytes]byte
	all, membership [sha256.Size]byte
}

func digestsOf(records []*record) digests {
	sorted := slices.SortedFunc(slices.Values(records), func(a, b *record) int { return bytes.Compare(a.id[:], b.id[:]) })
	var ids [buckets][]byte
	membership := sha256.New()
	for _, r := range sorted {
		ids[r.id[0]] = append(ids[r.id[0]], r.id[:]...)
		if r.Kind != address && r.Kind != retirement {
			membership.Write(r.id[:])
		}
	}
	d := digests{membership: [sha256.Size]byte(membership.Sum(nil))}
	for i := range ids {
		hash := sha256.Sum256(ids[i])
		copy(bucket(d.summary[:], byte(i)), hash[:])
	}
	d.all = sha256.Sum256(d.summary[:])
	return d
}

func bucket(summary []byte, i byte) []byte { return summary[int(i)*bucketBytes:][:bucketBytes] }

// Digest is equal on two nodes exactly when all their records are.
func (v *View) Digest() [sha256.Size]byte { return v.digests.all }

// MembershipDigest is equal on two nodes exactly when their records are, addresses and retirements aside.
func (v *View) MembershipDigest() [sha256.Size]byte { return v.digests.membership }

// Summary describes the records to a peer whose Digest differs.
func (v *View) Summary() []byte { return v.digests.summary[:] }

// Differing returns every record that the peer which sent summary lacks, and a
// few that it has. Each follows those that it depends on, so the list may be
// cut into several calls of Registry.Add.
func (v *View) Differing(summary []byte) ([][]byte, error) {
	if len(summary) != summaryBytes {
		return nil, fmt.Errorf("a summary of records has %d bytes, not %d", summaryBytes, len(summary))
	}
	return v.toSend(func(r *record) bool {
		return !bytes.Equal(bucket(summary, r.id[0]), bucket(v.Summary(), r.id[0]))
	}), nil
}

// Since returns the records that have arrived since an older view of the same
// registry. Each follows those that it depends on.
func (v *View) Since(older *View) [][]byte {
	return v.toSend(func(r *record) bool { return older.byID[r.id] == nil })
}

// toSend lists some records, with those that take a node off the roster last. A peer that has had only
// a part of the list then knows of all the nodes that have come before it hears of any that has gone.
func (v *View) toSend(keep func(*record) bool) [][]byte {
	removes := func(r *record) bool { return r.Kind == retirement || r.Kind == nodeRevocation }
	return append(
		encodedWhere(v.records, func(r *record) bool { return !removes(r) && keep(r) }),
		encodedWhere(v.records, func(r *record) bool { return removes(r) && keep(r) })...)
}
