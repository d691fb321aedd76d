package reconcile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/index"
)

// onDisk is a Source in the tables that a store keeps it in.
type onDisk struct {
	db          *index.DB
	ids, ranges *index.Table
	tree        *Tree
}

func openOnDisk(b *testing.B) *onDisk {
	db, err := index.Open(disk.OS, b.TempDir(), []index.TableSpec{{Name: "ids", Lookups: true}, {Name: "ranges", Lookups: true}}, nil)
	check(b, err)
	b.Cleanup(func() { check(b, db.Close()) })
	s := &onDisk{db: db, ids: db.Table("ids"), ranges: db.Table("ranges")}
	s.tree = NewTree(s)
	return s
}

func (s *onDisk) ScanIDs(from claim.ID, fn func(claim.ID) bool) error {
	return s.ids.Scan(from[:], nil, func(key, _ []byte) bool { return fn(claim.ID(key)) })
}

func (s *onDisk) Node(key []byte) ([]byte, bool, error) { return s.ranges.Get(key, nil) }
func (s *onDisk) PutNode(key, value []byte)             { s.ranges.Put(key, value) }

// insert adds the ids and commits them, so that they are read from files.
func (s *onDisk) insert(b *testing.B, ids []claim.ID) {
	for batch := range slices.Chunk(ids, 100_000) {
		for _, id := range batch {
			s.ids.Put(id[:], make([]byte, 4))
			s.tree.Add(id)
		}
		check(b, s.tree.Refresh())
		check(b, s.db.Freeze(nil)())
	}
}

// BenchmarkPullOnDisk is BenchmarkPull on the store's kind of index, with a warm cache.
func BenchmarkPullOnDisk(b *testing.B) {
	ids := steadyIDs(1, *benchSize+101_010)
	old, recent := ids[:*benchSize], ids[*benchSize:]
	ours, theirs := openOnDisk(b), openOnDisk(b)
	ours.insert(b, old)
	theirs.insert(b, old)
	run := func(kind string, lacking []claim.ID) {
		theirs.insert(b, lacking)
		b.Run(fmt.Sprintf("%s=%d", kind, len(lacking)), func(b *testing.B) { timePull(b, ours.tree, theirs.tree, lacking) })
		ours.insert(b, lacking)
	}
	for _, n := range []int{0, 10, 1000, 100_000} {
		run("recent", recent[:n])
		recent = recent[n:]
	}
	rng := rand.New(rand.NewPCG(2, 0))
	for _, n := range []int{1, 10, 1000, 100_000} {
		scattered := make([]claim.ID, n)
		for i := range scattered {
			scattered[i] = idAt(rng, old[rng.IntN(len(old))].Clock())
		}
		run("scattered", sorted(scattered))
	}
}
