package riblt

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"testing"

	"tallowreach.example/echomem/claim"
)

// cancelling finds, by Gaussian elimination, an even number of ids whose sums and checks cancel.
func cancelling(key Key) (ids []claim.ID) {
	type row struct{ bits, members *big.Int }
	basis := make(map[int]row)
	var all []claim.ID
	for i := 0; ; i++ {
		id := claim.MakeID(1, sha256.Sum256(binary.AppendUvarint(nil, uint64(i))))
		all = append(all, id)
		r := row{new(big.Int).SetBytes(binary.BigEndian.AppendUint64(id[:], key.walk(id).check)), new(big.Int).Lsh(big.NewInt(1), uint(i))}
		for pivot, ok := basis[r.bits.BitLen()]; ok; pivot, ok = basis[r.bits.BitLen()] {
			r.bits.Xor(r.bits, pivot.bits)
			r.members.Xor(r.members, pivot.members)
		}
		if r.bits.Sign() != 0 {
			basis[r.bits.BitLen()] = r
			continue
		}
		for j, id := range all {
			if r.members.Bit(j) == 1 {
				ids = append(ids, id)
			}
		}
		return ids
	}
}

// This is why the key must be secret from everyone who can publish.
func TestWhoeverKnowsTheKeyCanHideADifference(t *testing.T) {
	key := Key{1}
	ours, theirs := NewSketch(key, 64), NewSketch(key, 64)
	ids := cancelling(key)
	for i, id := range ids {
		[]*Sketch{ours, theirs}[i%2].Add(id)
	}
	d := NewDecoder(ours)
	if err := d.Receive(theirs.Cells); err != nil || !d.Done() || len(d.Theirs) > 0 {
		t.Fatalf("done %v with %d ids, %v", d.Done(), len(d.Theirs), err)
	}
	t.Logf("%d differing ids look like none", len(ids))
}
