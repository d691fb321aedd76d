package mesh

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestAClaimWithOneCopyIsKnownAfterARestartUntilAPeerHasIt(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	n, peer := l.nodes[0], l.nodes[1]
	l.start(n, peer)
	n.publish(1, 10)
	peer.stop()
	alone := n.add(1, 10)
	n.confirm(time.Millisecond, alone)
	for range 2 {
		n.stop()
		n.restart(false)
		n.mesh.mu.Lock()
		listed := slices.Clone(n.mesh.machine.Unspread())
		n.mesh.mu.Unlock()
		if !slices.Equal(listed, []wire.Prefix{wire.PrefixOf(alone[0])}) {
			t.Fatalf("a cut would spare %x, and should spare %v", listed, alone)
		}
	}
	peer.restart(false)
	l.eventually("forgotten", func() bool {
		_, err := os.Stat(filepath.Join(n.dataDir(), unspreadName))
		return os.IsNotExist(err)
	})
	if has, err := peer.store.Has(alone[0]); !has || err != nil {
		t.Errorf("the list has gone before the peer has the claim: %v", err)
	}
}

func TestATornListOfUnspreadClaimsKeepsItsWholeEntries(t *testing.T) {
	fs, first, second := disktest.New(), wire.Prefix{1}, wire.Prefix{2}
	if err := fs.MkdirAll("/data"); err != nil {
		t.Fatal(err)
	}
	for _, entries := range [][]byte{append(first[:], 9, 9), second[:]} {
		f, _, err := openUnspread(fs, "/data/unspread")
		if err != nil || f.add(entries) != nil {
			t.Fatal("cannot add to the list", err)
		}
	}
	if _, listed, err := openUnspread(fs, "/data/unspread"); err != nil || !slices.Equal(listed, []wire.Prefix{first, second}) {
		t.Errorf("it lists %x: %v", listed, err)
	}
}
