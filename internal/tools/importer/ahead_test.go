package importer

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

var errBadSector = errors.New("bad sector")

// A badFile fails where it should end, and is slow to be read ahead.
type badFile struct{ *os.File }

func (f badFile) Read(p []byte) (int, error) { return orBadSector(f.File.Read(p)) }

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(time.Second)
	return orBadSector(f.File.ReadAt(p, offset))
}

func orBadSector(n int, err error) (int, error) {
	if errors.Is(err, io.EOF) {
		err = errBadSector
	}
	return n, err
}

func TestReadingAheadNeitherStopsAnImportNorDatesIt(t *testing.T) {
	const count = client.MaxBatch
	synctest.Test(t, func(t *testing.T) {
		path, began := filepath.Join(t.TempDir(), "lines.jsonl"), time.Now()
		changed := began.Add(-time.Hour)
		if err := errors.Join(os.WriteFile(path, []byte(strings.Repeat(request+strings.Repeat(" ", 64)+"\n", count)), 0o600), os.Chtimes(path, changed, changed)); err != nil {
			t.Fatal(err)
		}
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = file.Close() }()
		source, err := Open(path, badFile{file}, Options{Author: Mine})
		if err != nil {
			t.Fatal(err)
		}
		im := Import{OnRefusal: func(r Refusal) { t.Error(r) }, OnProgress: func(int) {}, OnEnd: func() {}}
		err = im.Publish(t.Context(), client.New("http://node.invalid", "ada", client.HTTPClient(&http.Client{Transport: &listingNode{}})), source)
		if !errors.Is(err, errBadSector) || errors.Is(err, ErrStopped) || im.Summary.Published != count {
			t.Errorf("published %d: %v", im.Summary.Published, err)
		}
		if first := im.clock.next.Add(-count * time.Microsecond); !first.Equal(began) {
			t.Errorf("the first line is dated %v after the start", first.Sub(began))
		}
	})
}
