package identity

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestRecordsOfALaterReleaseAreKeptAndPassedOn(t *testing.T) {
	authority := NewAuthority()
	lab, node := labOf(authority.Public()), must(authority.EnrolNode("n"))
	// The first gives known keys other types, and the second has a field more.
	later := [][]byte{
		signed(must(encoding.Marshal(map[int]any{0: 1, 1: lab, 2: 200, 3: 5, 4: []int{1}, 19: 9, 40: "new"})), authority.key),
		signed(must(encoding.Marshal(map[int]any{0: 1, 1: lab, 2: address, 3: 5, 7: node.Enrolment(), 8: "h:1", 9: "h", 40: "new"})), node.Key),
	}
	fs := disktest.New()
	if err := errors.Join(fs.MkdirAll("r"), disk.WriteAtomic(fs, "r/"+BundledFile, must(NewRegistry(authority.Public()).Bundled()))); err != nil {
		t.Fatal(err)
	}
	must(must(Open(fs, "r")).Add(append([][]byte{node.Record()}, later...)...))

	reopened, peer := must(Open(fs.Crash(nil), "r")), NewRegistry(authority.Public())
	must(peer.Add(must(reopened.View().Differing(peer.View().Summary()))...))
	for _, record := range later {
		if !slices.ContainsFunc(peer.View().Records(), func(held []byte) bool { return bytes.Equal(held, record) }) {
			t.Errorf("%x did not reach the peer", record)
		}
	}
	if n, _ := peer.View().Node("n"); n.Address != "h:1" || peer.View().FinalizedLevel() != 1 || reopened.Verify() != nil {
		t.Errorf("the node is %+v, at level %d", n, peer.View().FinalizedLevel())
	}

	misspelt := signed(must(encoding.Marshal(map[int]any{0: 1, 1: lab, 2: retirement, 3: 5, 4: "n", 10: false, 40: "new"})), authority.key)
	if _, err := peer.Add(misspelt); !errors.Is(err, ErrBadRecord) {
		t.Errorf("a second spelling behind a new field: %v", err)
	}
}

func TestTheLevelOnlyRises(t *testing.T) {
	authority := NewAuthority()
	registry := NewRegistry(authority.Public())
	for _, step := range [][2]int{{3, 3}, {2, 3}, {4, 4}} {
		must(registry.Add(must(authority.RaiseLevel(step[0]))))
		if got := registry.View().FinalizedLevel(); got != step[1] {
			t.Errorf("after a record of level %d, the lab is at %d", step[0], got)
		}
	}
}

func TestAQuickRollBackAndForwardIsSeenAtOnceButNotWithoutEnd(t *testing.T) {
	authority := NewAuthority()
	node, registry := must(authority.EnrolNode("n")), NewRegistry(authority.Public())
	must(registry.Add(node.Record()))
	taken := 0
	for i := range 100 {
		level := uint16(1 + i%2)
		s := statement{Lab: registry.Lab(), Kind: address, Issued: uint64(1 + i), Enrolment: node.Enrolment(), Address: "h:1", Host: "h", Level: level}
		taken += must(registry.Add(must(seal(s, node.Key))))
		if n, _ := registry.View().Node("n"); n.Level != int(level) && (i < 5 || level == 1) {
			t.Fatalf("change %d, to level %d, was passed over", i, level)
		}
	}
	if taken > 10 {
		t.Errorf("%d changes were taken", taken)
	}
}
