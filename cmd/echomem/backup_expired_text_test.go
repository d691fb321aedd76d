package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/client"
)

// aDictionaryHas reports whether any in the folder has some text.
func (b *backedUp) aDictionaryHas(text string) bool {
	z, _ := zstd.NewReader(nil) // it has no options
	defer z.Close()
	files, _ := filepath.Glob(filepath.Join(b.dir, "dictionaries", "*")) // the pattern is well formed
	return slices.ContainsFunc(files, func(path string) bool {
		stored, err := os.ReadFile(path)
		must(b.T, err)
		known, err := z.DecodeAll(stored, nil)
		must(b.T, err)
		return bytes.Contains(known, []byte(text))
	})
}

func TestARunBringsNoTextThatHasExpired(t *testing.T) {
	const secret = "correct horse battery staple"
	b, requests := newBackedUp(t), make([]client.Request, 4000)
	for i := range requests {
		requests[i] = client.Request{
			Kind: client.Observe, Subject: fmt.Sprint("report ", i), Verdict: "v", Body: strings.Repeat(fmt.Sprint("a line of report ", i, "\n"), 40),
		}
		if i%50 == 1 {
			requests[i].At, requests[i].Body = year(2020), secret
		}
	}
	b.publish(requests)
	packed := func() bool {
		info, err := os.Stat(filepath.Join(b.dataDir(), "log", "00000001.log"))
		return err == nil && info.Size() < 500<<10
	}
	for end := time.Now().Add(scriptWait); !packed(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the node has not packed its log")
		}
	}
	// A large store keeps its dictionaries for days after a drop. This one does since it cannot note their retirement.
	must(t, os.Mkdir(filepath.Join(b.dataDir(), "log", "retired"), 0o700))
	b.expireAllBut(3920)
	b.add()
	if leaks, packs := b.aDictionaryHas(secret), b.aDictionaryHas("line of report"); leaks || !packs {
		t.Errorf("the folder's dictionaries have the secret: %v, and the text that stays: %v", leaks, packs)
	}
	b.expectWholeRestore(b.sound(), true)
}
