package backup

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

// A claim's text outlasts it in a folder: in a pack whose other claims stay, and in a dictionary. So once the oldest of those is as old as
// what is to be forgotten, the next run fetches every claim again. Forgetting the snapshots before that one then takes the text.

// repackFile is empty. A forget leaves it for the next run.
const repackFile = "repack"

// packed says when all of a snapshot's claims were last fetched, and the horizon that their node then had. It is zero if that is not known.
type packed struct {
	Time    int64  `cbor:"1,keyasint"`
	Horizon uint64 `cbor:"2,keyasint"`
}

// askForRepack reports whether one is due for the newest of some snapshots.
func (f *Folder) askForRepack(files []string, before time.Time) (due bool, err error) {
	s := f.base(files)
	if s.Packed.Time >= before.UnixMicro() || s.Horizon <= s.Packed.Horizon {
		return false, nil
	}
	return true, os.WriteFile(f.path(repackFile), nil, 0o600)
}

// beginAfresh empties a snapshot at the start of a pass, if a repack has been asked for and the node has proved that it has lost nothing.
func (r *run) beginAfresh(s *snapshot) {
	isFirst := s.After == 0 && s.Packed == packed{}
	mayRepack := r.repackOf != nil && !r.hasRepacked(s) && r.proven && !r.behind
	if isFirst {
		s.Packed = packed{s.Time, r.began}
	} else if mayRepack {
		s.Root, s.Packed, r.horizon = part{}, packed{s.Time, r.began}, max(r.horizon, r.began)
		r.packing, r.saved, r.sample, r.sampled, r.renewed = nil, nil, nil, 0, false
	}
	r.repacks = r.began != 0 || r.hasRepacked(s)
}

func (r *run) hasRepacked(s *snapshot) bool { return r.repackOf != nil && *r.repackOf != s.Packed }

// endRepack follows the commit of a snapshot.
func (r *run) endRepack(s *snapshot) error {
	if !r.hasRepacked(s) {
		return nil
	} else if err := os.Remove(r.folder.path(repackFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
