package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tallowreach.example/echomem/claim"
)

// plainDigest is the digest's definition, over sorted ids that share depth nibbles.
func plainDigest(ids []claim.ID, depth int) [32]byte {
	if len(ids) == 0 {
		return [32]byte{}
	}
	if len(ids) <= 256 {
		b := []byte{0}
		for _, id := range ids {
			b = append(b, id[:]...)
		}
		return sha256.Sum256(b)
	}
	b := []byte{1}
	for nibble := range byte(16) {
		child := where(ids, func(id claim.ID) bool { return id[depth/2]>>(4-4*(depth%2))&15 == nibble })
		hash := plainDigest(child, depth+1)
		if len(child) == len(ids) {
			return hash
		}
		b = binary.AppendUvarint(b, uint64(len(child)))
		if len(child) > 0 {
			b = append(b, hash[:]...)
		}
	}
	return sha256.Sum256(b)
}

func checkDigest(t failer, tree *Tree, before uint64, ids []claim.ID) {
	t.Helper()
	want := sorted(where(ids, func(id claim.ID) bool { return before == 0 || id.Clock() < before }))
	digest, count, err := tree.Digest(before)
	check(t, err)
	if count != uint64(len(want)) || digest != plainDigest(want, 0) {
		t.Fatalf("Digest(%d) = %x of %d ids, want %x of %d", before, digest, count, plainDigest(want, 0), len(want))
	}
}

func TestDigestFollowsFromTheSetAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids, rng := drawIDs(t)
		m := NewMemory()
		for _, id := range ids {
			m.Insert(id)
			if rng.IntN(300) == 0 {
				check(t, m.Tree().Refresh())
			}
		}
		checkDigest(t, m.Tree(), 0, ids)
		checkDigest(t, NewTree(m), drawClock(t, ids), ids)
		if !maps.EqualFunc(m.nodes, memoryOf(t, sorted(ids)).nodes, slices.Equal) {
			t.Fatalf("the stored nodes depend on the order of adding")
		}
	})
}

var errDisk = errors.New("disk failed")

// meteredSource counts reads, and fails the one at which failAt is reached.
type meteredSource struct {
	*Memory
	reads, failAt int
}

func (s *meteredSource) read() error {
	s.reads++
	if s.reads == s.failAt {
		return errDisk
	}
	return nil
}

func (s *meteredSource) ScanIDs(from claim.ID, fn func(claim.ID) bool) (err error) {
	_ = s.Memory.ScanIDs(from, func(id claim.ID) bool {
		err = s.read()
		return err == nil && fn(id)
	})
	return err
}

func (s *meteredSource) Node(key []byte) ([]byte, bool, error) {
	if err := s.read(); err != nil {
		return nil, false, err
	}
	return s.Memory.Node(key)
}

func TestRefreshSurvivesErrorsMidway(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids, rng := drawIDs(t)
		source := &meteredSource{Memory: NewMemory()}
		tree := NewTree(source)
		for i, id := range ids {
			source.Insert(id)
			tree.Add(id)
			if rng.IntN(200) > 0 {
				continue
			}
			source.reads, source.failAt = 0, 1+rng.IntN(2*i+1)
			if err := tree.Refresh(); errors.Is(err, errDisk) != (source.reads >= source.failAt) {
				t.Fatalf("Refresh = %v after %d reads, failing at %d", err, source.reads, source.failAt)
			}
		}
		source.failAt = -1
		checkDigest(t, tree, 0, ids)
	})
}

func TestRefreshReadsOneLeafForOneID(t *testing.T) {
	for name, ids := range map[string][]claim.ID{"steady": steadyIDs(1, 100_000), "flood": floodIDs(1, 100_000)} {
		source := &meteredSource{Memory: memoryOf(t, ids)}
		tree := NewTree(source)
		backdated, _ := successor(ids[len(ids)/3])
		source.Insert(backdated)
		tree.Add(backdated)
		check(t, tree.Refresh())
		if source.reads > maxLeaf+maxDepth {
			t.Errorf("%s: %d reads", name, source.reads)
		}
	}
}

func TestNodesTakeAboutTwoBytesAnIDAtWorst(t *testing.T) {
	ids := floodIDs(1, 256*290) // nearly every span of the last level is just over a leaf
	size := 0
	for key, value := range memoryOf(t, ids).nodes {
		size += len(key) + len(value)
	}
	if perID := float64(size) / float64(len(ids)); perID > 2.2 {
		t.Errorf("%.2f bytes an id", perID)
	}
}

func TestUnknownNodeFormatIsRefusedByName(t *testing.T) {
	m := memoryOf(t, steadyIDs(1, 1000))
	m.nodes[string(span{}.appendTo(nil))][0] = 9
	if _, _, err := m.Tree().Digest(0); err == nil || !strings.Contains(err.Error(), "format 9") {
		t.Errorf("Digest = %v", err)
	}
}

func FuzzDecodeNode(f *testing.F) {
	f.Add((&node{3: {count: 300, hash: [32]byte{1}}}).encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		n, err := decodeNode(b)
		if err != nil {
			return
		}
		if again, err := decodeNode(n.encode()); err != nil || again != n {
			t.Fatalf("%v came back as %v, %v", n, again, err)
		}
	})
}
