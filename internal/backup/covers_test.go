package backup

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// exportOf returns an export with a claim at each clock from one up to another.
func exportOf(status client.Status, from, to uint64) []byte {
	content, _ := json.Marshal(headerOf(status, []client.Finding{{Count: 2}}, nil))
	for clock := from; clock < to; clock++ {
		line, _ := json.Marshal(client.Block{ID: claim.MakeID(clock, sha256.Sum256(fmt.Append(nil, clock))).String()})
		content = fmt.Appendf(content, "\n%s", line)
	}
	return fmt.Appendf(content, "\n{\"end\":{\"blocks\":%d}}\n", to-from)
}

func gzipped(content []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(content)
	_ = w.Close()
	return packed.Bytes()
}

func TestWhatANewExportLacks(t *testing.T) {
	const fails = -1
	var plain client.Status
	cut := client.Status{Horizon: new(time.UnixMicro(50))}
	loosened := client.Status{Loosened: cut.Horizon, LoosenedAt: new(time.UnixMicro(70))}
	passed := func(keep int) client.Status {
		return client.Status{Horizon: new(time.UnixMicro(100)), Policy: &client.Policy{KeepCount: keep}}
	}
	last, empty := exportOf(plain, 0, 100), exportOf(plain, 0, 0)
	for name, c := range map[string]struct {
		next, last []byte
		lacks      int64
	}{
		"grown":                   {exportOf(plain, 0, 200), last, 0},
		"empty":                   {empty, last, 100},
		"larger, less one":        {exportOf(plain, 1, 200), last, 1},
		"gzipped":                 {gzipped(exportOf(plain, 3, 200)), gzipped(last), 3},
		"expired":                 {exportOf(cut, 50, 100), last, 0},
		"lost at the horizon":     {exportOf(cut, 51, 100), last, 1},
		"loosened, so who knows":  {exportOf(loosened, 50, 100), last, 50},
		"a record is replaced":    {exportOf(cut, 50, 100), bytes.Replace(last, []byte(`"records":null`), []byte(`"records":["YQ=="]`), 1), 0},
		"all but one expired":     {exportOf(passed(2), 99, 200), last, 0},
		"all expired":             {exportOf(passed(3), 100, 200), last, 0},
		"no count keeps any":      {exportOf(passed(0), 100, 200), last, 0},
		"a kept finding is lost":  {exportOf(passed(2), 100, 200), last, 100},
		"lost, and then loosened": {exportOf(loosened, 0, 0), exportOf(passed(2), 0, 50), 50},
		"the last has no header":  {empty, last[5:], fails},
		"the last is cut short":   {empty, last[:len(last)-25], fails},
		"the last is no export":   {empty, []byte("some\nnotes"), fails},
		"the last is empty":       {empty, nil, 0},
		"the last cannot be read": {last, gzipped(last)[:200], fails},
		"the next is cut short":   {last[:len(last)-25], last, fails},
		"the next is no export":   {nil, empty, fails},
	} {
		dir := t.TempDir()
		next, last := filepath.Join(dir, "next"), filepath.Join(dir, "last")
		if os.WriteFile(next, c.next, 0o600) != nil || os.WriteFile(last, c.last, 0o600) != nil {
			t.Fatal("cannot write the files")
		}
		for _, atOnce := range []uint64{7, keysAtOnce} {
			lacks, err := countLacking(t.Context(), next, last, atOnce)
			if err != nil {
				lacks = fails
			}
			if files, _ := os.ReadDir(dir); lacks != c.lacks || len(files) != 2 {
				t.Errorf("%s, %d at once: lacks %d, not %d; the error is %v, and the files %v", name, atOnce, lacks, c.lacks, err, files)
			}
		}
	}
}

func TestAFileInDoubtFailsOneExportAndNeitherIsDestroyed(t *testing.T) {
	sound := exportOf(client.Status{}, 1, 100)
	for name, old := range map[string][]byte{"fuller": exportOf(client.Status{}, 0, 100), "cut": gzipped(sound)[:200], "unknown": []byte("\xfd7zXZ")} {
		dir, notes := t.TempDir(), 0
		next, path := filepath.Join(dir, "next"), filepath.Join(dir, "lab")
		_ = os.WriteFile(path, old, 0o600)
		for night, c := range []struct {
			export []byte
			fails  bool
			want   [][]byte // lab, lab.after-*, lab.kept-*
		}{
			{sound[:len(sound)-25], true, [][]byte{old}},
			{sound, true, [][]byte{old, sound}},
			{sound, false, [][]byte{sound, sound, old}},
			{sound, false, [][]byte{sound, sound, old}},
		} {
			_ = os.WriteFile(next, c.export, 0o600)
			err := Replace(t.Context(), next, path, func(string) { notes++ })
			files, _ := filepath.Glob(path + "*")
			holds := func(file string, want []byte) bool { got, _ := os.ReadFile(file); return bytes.Equal(got, want) }
			if (err != nil) != c.fails || !slices.EqualFunc(files, c.want, holds) || notes != len(c.want)/3 {
				t.Fatalf("%s, night %d: the error is %v, with %d notes and the files %v", name, night, err, notes, files)
			}
		}
	}
}
