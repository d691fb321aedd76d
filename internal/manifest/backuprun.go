package manifest

// BackupRun is what a node knows of one run into a folder of backups. Package mesh/backupruns has the rules.
type BackupRun struct {
	// At is the lab's time, in microseconds, at which it fixed its claims. It is Saved once the Folder has them all.
	Folder uint64 `cbor:"1,keyasint"`
	At     uint64 `cbor:"2,keyasint"`
	Saved  bool   `cbor:"3,keyasint,omitempty"`
	// Head is this node's own. The run has none of the claims that it has accepted from there on.
	Head uint64 `cbor:"4,keyasint,omitempty"`
}

// Covers reports whether another run is of no interest beside this one.
func (r BackupRun) Covers(other BackupRun) bool {
	return r.Folder == other.Folder && r.At >= other.At && (r.Saved || !other.Saved)
}
