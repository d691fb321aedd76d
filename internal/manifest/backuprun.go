package manifest

import "cmp"

// BackupRun is what a node knows of one run into a folder of backups. Package mesh/backupruns has the rules.
type BackupRun struct {
	// At is the lab's time, in microseconds, at which it fixed its claims. It is Saved once the Folder has them all.
	Folder uint64 `cbor:"1,keyasint"`
	At     uint64 `cbor:"2,keyasint"`
	Saved  bool   `cbor:"3,keyasint,omitempty"`
	// SealedAt is the seal of package retention that its node had by then, or 0. Release 0.5.0 gives none, and has used 4.
	SealedAt uint64 `cbor:"5,keyasint,omitempty"`
}

// Covers reports whether another run is of no interest beside this one.
func (r BackupRun) Covers(other BackupRun) bool {
	noEarlier := cmp.Or(cmp.Compare(r.At, other.At), cmp.Compare(r.SealedAt, other.SealedAt)) >= 0
	return r.Folder == other.Folder && noEarlier && (r.Saved || !other.Saved)
}
