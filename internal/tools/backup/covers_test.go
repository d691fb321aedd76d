package backup

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

// exportOf returns an export with a claim at each clock from one up to another.
func exportOf(records [][]byte, from, to uint64) []byte {
	content, _ := json.Marshal(headerOf(client.Status{Horizon: new(time.UnixMicro(50))}, records))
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
	last, empty := exportOf(nil, 0, 100), exportOf(nil, 0, 0)
	for name, c := range map[string]struct {
		next, last []byte
		lacks      int64
	}{
		"grown":                   {exportOf(nil, 0, 200), last, 0},
		"empty":                   {empty, last, 100},
		"larger, less one":        {exportOf(nil, 1, 200), last, 1},
		"gzipped":                 {gzipped(exportOf(nil, 3, 200)), gzipped(last), 3},
		"behind the horizon":      {exportOf(nil, 50, 100), last, 50},
		"a record is replaced":    {last, exportOf([][]byte{[]byte("a")}, 0, 100), 0},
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
			var lacks int64
			err := covers(t.Context(), next, last, atOnce)
			if short, is := errors.AsType[*shortfall](err); is {
				lacks = short.claims
			} else if err != nil {
				lacks = fails
			}
			if files, _ := os.ReadDir(dir); lacks != c.lacks || len(files) != 2 {
				t.Errorf("%s, %d at once: lacks %d, not %d; the error is %v, and the files %v", name, atOnce, lacks, c.lacks, err, files)
			}
		}
	}
}

func TestAFileGoesOnlyIfTheNewOneHasAllItsClaims(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.Retain(identity.Retention{})
	plain := exportOf(lab.Records(), 1, 100)
	lab.Retain(identity.Retention{Claims: 10, AtLeast: time.Hour, Step: time.Minute})
	lab.Retain(identity.Retention{})
	expired, fuller := exportOf(lab.Records(), 1, 100), exportOf(nil, 0, 100)
	cut, unknown := gzipped(plain)[:200], []byte("\xfd7zXZ")
	for name, c := range map[string]struct {
		next, last   []byte
		fails, notes bool
		want         [][]byte // lab, and lab.kept-*
	}{
		"covered":                 {fuller, plain, false, false, [][]byte{fuller}},
		"lost":                    {plain, fuller, true, false, [][]byte{plain, fuller}},
		"lost or expired":         {expired, fuller, false, true, [][]byte{expired, fuller}},
		"the last is damaged":     {expired, cut, true, false, [][]byte{expired, cut}},
		"the last is no export":   {expired, unknown, true, false, [][]byte{expired, unknown}},
		"the next one is damaged": {cut, plain, true, false, [][]byte{plain}},
	} {
		dir, noted := t.TempDir(), false
		next, path := filepath.Join(dir, "next"), filepath.Join(dir, "lab")
		if os.WriteFile(next, c.next, 0o600) != nil || os.WriteFile(path, c.last, 0o600) != nil {
			t.Fatal("cannot write the files")
		}
		err := Replace(t.Context(), next, path, func(string) { noted = true })
		files, _ := filepath.Glob(path + "*")
		holds := func(file string, want []byte) bool {
			got, _ := os.ReadFile(file)
			return bytes.Equal(got, want)
		}
		if (err != nil) != c.fails || noted != c.notes || !slices.EqualFunc(files, c.want, holds) {
			t.Errorf("%s: the error is %v, a note was made: %t, and the files are %v", name, err, noted, files)
		}
	}
}
