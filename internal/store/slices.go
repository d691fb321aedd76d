package store

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack/parcel"
	"tallowreach.example/echomem/internal/store/tally"
)

// SliceIDs returns up to limit of the ids in a slice that were accepted before a position, in order.
func (s *Store) SliceIDs(slice parcel.Slice, before uint64, limit int) (ids []claim.ID, err error) {
	first, last := slice.Bounds()
	err = s.Read(func(p tally.Pinned) error {
		return p.Ledger.Scan(first[:], nil, func(id []byte, seq uint64) bool {
			if parcel.Key(id).Compare(last) > 0 {
				return false
			} else if seq < before {
				ids = append(ids, claim.ID(id))
			}
			return len(ids) < limit
		})
	})
	return ids, err
}

// FindKeys tells the position of each of some rising keys that is accepted.
func (s *Store) FindKeys(keys []parcel.Key, found func(i int, position uint64)) error {
	return s.find(len(keys), func(i int) []byte { return keys[i][:] }, func(i int, position uint64) bool {
		found(i, position)
		return true
	})
}
