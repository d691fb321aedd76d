//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// probeReconcile times a pull by a peer that lacks a few claims, each of whose
// times is that of one of the store's last span claims. There is no room for a
// second store, so the peer is the same files, opened before those claims are
// added and unable to write.
func probeReconcile(l *lab, a *author, name string, span int) (err error) {
	behind, err := l.openStore(fullDisk{disk.OS})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, behind.Close()) }()
	ahead, err := l.openStore(disk.OS)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, ahead.Close()) }()

	blocks, want := make([]claim.Block, *differences), make([]claim.ID, *differences)
	for i := range blocks {
		at := traffic.ArchiveTime(a.ledger.claims() - rand.IntN(span))
		c := claim.Claim{Kind: claim.Observe, At: at, Subject: fmt.Sprint("difference ", rand.Uint64()), Verdict: "late"}
		if blocks[i], want[i], err = a.seal(c, 0); err != nil {
			return err
		}
	}
	if err := ingest(ahead, blocks); err != nil {
		return err
	}
	slices.SortFunc(want, claim.ID.Compare)
	return (&probe{lab: l}).time(name, 1, func(int) error {
		missing, err := pull(behind, ahead)
		if err == nil && !slices.Equal(missing, want) {
			return fmt.Errorf("found %v missing, not %v", missing, want)
		}
		return err
	})
}

func pull(behind, ahead *store.Store) (missing []claim.ID, err error) {
	p := reconcile.NewPull(rand.Uint64(), reconcile.Window{})
	round := func(own, peer *reconcile.Tree) error {
		request, err := p.Request(own)
		if err != nil {
			return err
		}
		answer, err := peer.Answer(request)
		if err != nil {
			return err
		}
		found, err := p.Receive(own, answer)
		missing = append(missing, found...)
		return err
	}
	for !p.Done() && err == nil {
		err = behind.WithRanges(func(own *reconcile.Tree) error {
			return ahead.WithRanges(func(peer *reconcile.Tree) error { return round(own, peer) })
		})
	}
	return missing, err
}

// fullDisk lets a store open and read, and change nothing.
type fullDisk struct{ disk.FS }

type fullFile struct{ disk.File }

func (d fullDisk) OpenFile(path string, create bool) (disk.File, error) {
	f, err := d.FS.OpenFile(path, false)
	if err != nil && create {
		return nil, syscall.ENOSPC
	}
	return fullFile{f}, err
}

func (fullDisk) Remove(string) error                { return syscall.ENOSPC }
func (fullDisk) Rename(string, string) error        { return syscall.ENOSPC }
func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }
func (fullFile) Truncate(int64) error               { return syscall.ENOSPC }
