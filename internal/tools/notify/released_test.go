package notify

import (
	"bytes"
	_ "embed"
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/claim"
)

//go:embed testdata/level-3.state
var releasedState []byte

//go:embed testdata/level-4.state
var level4State []byte

//go:embed testdata/level-5.state
var level5State []byte

func TestAReleasesStateOpensWhole(t *testing.T) {
	t.Run("level 3", func(t *testing.T) { opensWhole(t, releasedState) })
	t.Run("level 4", func(t *testing.T) { opensWhole(t, level4State) })
	t.Run("level 5", func(t *testing.T) { opensWhole(t, level5State) })
}

func opensWhole(t *testing.T, content []byte) {
	path := filepath.Join(t.TempDir(), "state")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	s, _, err := openState(path, selection{MinCount: 2, Open: true})
	if err != nil {
		t.Fatal(err)
	}
	stands := s.Standing[claim.FindingOf("stands", "crashes", "").String()]
	if len(s.Standing) != 1 || stands.Count != 2 || s.Reports != 3 || s.Unsure != nil || !bytes.Contains(content, []byte(s.Name)) {
		t.Errorf("it opens as %+v", s.memory)
	}
	if err := s.close(); err != nil {
		t.Error(err)
	}
}
