package backup

import (
	"bufio"
	"bytes"
	"compress/gzip"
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

// An exporter is a lab with one agent.
type exporter struct {
	*identitytest.Lab
	id    claim.LabID
	agent *identity.AgentKey
}

func newExporter(t testing.TB) exporter {
	lab := identitytest.NewLab(t)
	lab.AddNode("n0", "127.0.0.1:1")
	return exporter{lab, lab.Registry().Lab(), lab.AddAgent("ann", "n0")}
}

func (e exporter) lineAt(clock uint64) []byte {
	block, id, _ := claim.Seal(claim.Claim{Kind: claim.Observe, Lab: e.id, Enrolment: e.agent.Enrolment(), At: clock + 1, Subject: "s", Verdict: "v"}, e.agent.Key)
	line, _ := json.Marshal(client.Block{ID: id.String(), Payload: block.Payload, Signature: block.Signature[:]})
	return line
}

// export returns one with a claim at each clock from one up to another.
func (e exporter) export(from, to uint64) []byte {
	status := client.Status{Horizon: new(time.UnixMicro(50)), Authority: fmt.Sprintf("%x", e.Registry().Authority())}
	content, _ := json.Marshal(headerOf(status, Vouched{}, e.Registry().View().Records()))
	for clock := from; clock < to; clock++ {
		content = fmt.Appendf(content, "\n%s", e.lineAt(clock))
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
	lab := newExporter(t)
	last, empty := lab.export(0, 100), lab.export(0, 0)
	for name, c := range map[string]struct {
		next, last []byte
		lacks      int64
	}{
		"grown":                   {lab.export(0, 200), last, 0},
		"empty":                   {empty, last, 100},
		"larger, less one":        {lab.export(1, 200), last, 1},
		"gzipped":                 {gzipped(lab.export(3, 200)), gzipped(last), 3},
		"behind the horizon":      {lab.export(50, 100), last, 50},
		"a record is replaced":    {last, bytes.Replace(last, []byte(`"records":[`), []byte(`"records":["YQ==",`), 1), 0},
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
	lab := newExporter(t)
	lab.Retain(identity.Retention{})
	fuller := lab.export(0, 100)
	plain := lab.export(1, 100)
	lab.Retain(identity.Retention{Claims: 10, AtLeast: time.Hour, Step: time.Minute})
	lab.Retain(identity.Retention{})
	expired := lab.export(1, 100)
	cut, unknown := gzipped(plain)[:200], []byte("\xfd7zXZ")
	for name, c := range map[string]struct {
		next, last   []byte
		fails, notes bool
		want         [][]byte // lab, and lab.kept-*
	}{
		"covered":                 {fuller, plain, false, false, [][]byte{fuller}},
		"lost":                    {plain, fuller, true, false, [][]byte{plain, fuller}},
		"a record is lost":        {plain, expired, true, false, [][]byte{plain, expired}},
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

func TestAnExportWithAFlippedBitReplacesNothing(t *testing.T) {
	sound, dir := newExporter(t).export(0, 2), t.TempDir()
	next, last := filepath.Join(dir, "next"), filepath.Join(dir, "last")
	for at := bytes.Index(sound, []byte(`"records"`)); at < len(sound)-1; at += 7 {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 0x20
		if os.WriteFile(next, damaged, 0o600) != nil || os.WriteFile(last, sound, 0o600) != nil {
			t.Fatal("cannot write the files")
		}
		for _, path := range []string{last, last + " is absent"} {
			if err := Replace(t.Context(), next, path, nil); !errors.Is(err, errUnsound) {
				t.Fatalf("with a flip at the end of %q: %v", damaged[at-20:at+1], err)
			}
		}
	}
}

func FuzzCovers(f *testing.F) {
	lab := newExporter(f)
	last := lab.export(0, 2)
	f.Add(last)
	f.Add(gzipped(lab.export(1, 3)))
	f.Fuzz(func(t *testing.T, content []byte) {
		dir := t.TempDir()
		next, path := filepath.Join(dir, "next"), filepath.Join(dir, "last")
		if os.WriteFile(next, content, 0o600) != nil || os.WriteFile(path, last, 0o600) != nil {
			t.Fatal("cannot write the files")
		}
		if Covers(t.Context(), next, path) != nil {
			return
		}
		err := readFile(next, func(_ header, lines *bufio.Scanner) error {
			blocks := blockReader{lines: lines}
			return blocks.checkEnd(int64(bytes.Count(blocks.next(pieceBytes), []byte(`"id":`))))
		})
		if err != nil {
			t.Errorf("it covers the last, but a restore would say: %v", err)
		}
	})
}
