package mesh

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/manifest"
)

func TestTheListOfStoredClaimsKeepsTheLatestThroughRestartsAndDamage(t *testing.T) {
	dir, all := t.TempDir(), make([]claim.ID, 3*mostListed)
	for i := range all {
		binary.BigEndian.PutUint64(all[i][:], uint64(i))
	}
	want := func(keep bool, ids []claim.ID) *storedList {
		t.Helper()
		l, stored := openStoredList(disk.OS, dir, keep)
		slices.SortFunc(stored, func(a, b manifest.Loss) int { return slices.Compare(a.ID[:], b.ID[:]) })
		if !slices.EqualFunc(stored, ids, func(loss manifest.Loss, id claim.ID) bool { return loss == manifest.Loss{ID: id, At: 7} }) {
			t.Fatalf("it lists %d claims, which are not the latest %d", len(stored), len(ids))
		}
		return l
	}
	from := 0
	for _, to := range []int{1, mostListed - 1, mostListed + 5, len(all)} {
		want(true, all[max(0, from-mostListed):from]).add(all[from:to], 7)
		from = to
	}
	path := filepath.Join(dir, storedName)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	content[20] ^= 1
	if err := os.WriteFile(path, content[:len(content)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	want(true, all[2*mostListed+1:len(all)-1])
	want(false, nil)
	want(true, nil)
}

func TestTheListOfStoredClaimsLosesOnlyThoseThatAreErased(t *testing.T) {
	dir := t.TempDir()
	l, _ := openStoredList(disk.OS, dir, true)
	l.add(make([]claim.ID, mostListed+2), 7)
	l.add([]claim.ID{{1}}, 8)
	l.erase(manifest.Loss{GivenUp: 7}.Covers)
	if _, stored := openStoredList(disk.OS, dir, true); !slices.Equal(stored, []manifest.Loss{{ID: claim.ID{1}, At: 8}}) {
		t.Errorf("it lists %d claims", len(stored))
	}
}
