package query

import (
	"cmp"
	"context"
	"crypto/sha256"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// HasHash reports whether any claim of a finding has a hash, the half of its id after the dash.
func (q *Queries) HasHash(id claim.FindingID, hash [sha256.Size]byte) (bool, error) {
	return Answer(context.Background(), q, func(v *View) (has bool, err error) {
		finding, found, err := v.Index.Find(&id)
		if !found || err != nil {
			return false, err
		}
		listErr := v.Index.EachTaggedIn(finding, [tally.TagSize]byte(hash[:]), func(seq uint64) bool {
			var held claim.ID
			held, err = v.IDOf(seq)
			has = err == nil && held.Hash() == hash
			return err == nil && !has
		})
		return has, cmp.Or(err, listErr)
	})
}
