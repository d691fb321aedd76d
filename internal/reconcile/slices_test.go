package reconcile

import (
	"crypto/sha256"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
)

func TestASumFollowsFromItsIDsAlone(t *testing.T) {
	set := NewMemory()
	var ids []claim.ID
	for i := range uint64(9000) {
		ids = append(ids, claim.MakeID(1<<50+min(i, 8000)*977, sha256.Sum256([]byte{byte(i), byte(i >> 8)})))
		set.Insert(ids[i])
	}
	slices.SortFunc(ids, claim.ID.Compare)
	last := ids[len(ids)-1]
	for digits := range 20 {
		s := spanAround(last, digits)
		within := slices.DeleteFunc(slices.Clone(ids), func(id claim.ID) bool { return !s.contains(id) })
		var want [fanOut]Sum
		for i, share := range s.shares(within) {
			want[i] = SumOf(share)
		}
		if whole, parts, err := set.Tree().Sums(last, digits); err != nil || whole != SumOf(within) || parts != want {
			t.Errorf("at %d digits the tree's sums differ: %v", digits, err)
		}
	}
}
