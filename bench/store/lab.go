//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// lab is one that `echomem cluster init` would make, and `echomem serve` can run afterwards. The store is its first node's.
type lab struct {
	*cluster.Cluster
	nodeDir  string
	keyFiles []string // of all nodes' agents
	registry *identity.Registry
}

func openLab(dir string, agents int) (*lab, error) {
	c, err := cluster.Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		c, err = foundLab(dir, agents)
	}
	if err != nil {
		return nil, err
	}
	l := &lab{Cluster: c, nodeDir: c.NodeDir(c.Nodes[0])}
	for _, n := range c.Nodes {
		for _, agent := range n.Agents {
			l.keyFiles = append(l.keyFiles, filepath.Join(c.NodeDir(n), node.AgentsDir, agent.Name+identity.KeySuffix))
		}
	}
	l.registry, err = identity.Open(disk.OS, filepath.Join(l.nodeDir, node.RecordsDir))
	return l, err
}

func foundLab(dir string, agents int) (_ *cluster.Cluster, err error) {
	plan := cluster.Plan{Nodes: 1, AgentsPerNode: agents}
	if *leafRate > 0 {
		plan.Nodes = 4
	} else if *cutShare > 0 {
		plan.Nodes = 3
	}
	if plan.Nodes > 1 {
		if plan.Port, releasePorts, err = cluster.ReservePorts(2 * plan.Nodes); err != nil {
			return nil, err
		}
	}
	return cluster.Init(dir, plan)
}

var releasePorts = func() {}

func (l *lab) dataDir() string { return filepath.Join(l.nodeDir, node.DataDir) }

func (l *lab) openStore(fsys disk.FS) (*store.Store, error) {
	return store.Open(store.Options{FS: fsys, Dir: l.dataDir(), Signers: l.registry})
}

// dropCache evicts the store's files from the kernel's page cache. It cannot
// reach a virtual machine's host, and does nothing on tmpfs.
func (l *lab) dropCache() error {
	return filepath.WalkDir(l.dataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		f, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil // merged away meanwhile
		}
		if err != nil {
			return err
		}
		return errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	})
}

// author signs an archive's claims.
type author struct {
	traffic.Archive
	lab    claim.LabID
	keys   []*identity.AgentKey
	ledger ledger
}

func newAuthor(l *lab, archive traffic.Archive, ids ledger) (*author, error) {
	a := &author{Archive: archive, lab: l.registry.Lab(), ledger: ids}
	for _, file := range l.keyFiles {
		key, err := identity.ReadAgentKey(file)
		if err != nil {
			return nil, err
		}
		a.keys = append(a.keys, key)
	}
	return a, nil
}

func (a *author) seal(c claim.Claim, agent int) (claim.Block, claim.ID, error) {
	c.Lab, c.Enrolment = a.lab, a.keys[agent].Enrolment()
	return claim.Seal(c, a.keys[agent].Key)
}

// block signs claim n and notes its id. Its parents' ids must be in the ledger.
func (a *author) block(n int) (block claim.Block, err error) {
	c, agent, parents := a.Claim(n)
	for _, parent := range parents {
		c.Parents = append(c.Parents, *a.ledger.id(parent))
	}
	block, *a.ledger.id(n), err = a.seal(c, agent)
	return block, err
}

// ledger is a mapped file: how many claims the store has taken, then each id.
type ledger []byte

const ledgerHeader, idSize = 8, len(claim.ID{})

func openLedger(path string, claims int) (_ ledger, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	size := max(info.Size(), int64(ledgerHeader+claims*idSize))
	if err := f.Truncate(size); err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (l ledger) claims() int        { return int(binary.LittleEndian.Uint64(l)) }
func (l ledger) setClaims(n int)    { binary.LittleEndian.PutUint64(l, uint64(n)) }
func (l ledger) id(n int) *claim.ID { return (*claim.ID)(l[ledgerHeader+n*idSize:]) }
