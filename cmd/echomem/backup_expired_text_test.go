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

const sharedSecret = "correct horse battery staple"

// withSharedSecret returns a node whose dictionary has text that 80 old claims of its 4,000 share.
func withSharedSecret(t *testing.T) *backedUp {
	b, requests := newBackedUp(t), make([]client.Request, 4000)
	for i := range requests {
		requests[i] = client.Request{
			Kind: client.Observe, Subject: fmt.Sprint("report ", i), Verdict: "v", Body: strings.Repeat(fmt.Sprint("a line of report ", i, "\n"), 40),
		}
		if i%50 == 1 {
			requests[i].At, requests[i].Body = year(2020), sharedSecret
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
	return b
}

func TestARunBringsNoTextThatHasExpired(t *testing.T) {
	b := withSharedSecret(t)
	b.expireAllBut(3920)
	b.add()
	if leaks, packs := b.aDictionaryHas(sharedSecret), b.aDictionaryHas("line of report"); leaks || !packs {
		t.Errorf("the folder's dictionaries have the secret: %v, and the text that stays: %v", leaks, packs)
	}
	b.expectWholeRestore(b.sound(), true)
}

func (b *backedUp) forget(before time.Time) (repack bool) {
	gone, err := b.sound().Forget(b.Context(), before)
	must(b.T, err)
	return gone.Repack
}

func TestForgettingTakesTextThatExpiredAfterItWasSaved(t *testing.T) {
	began, b := time.Now(), withSharedSecret(t)
	b.add()
	if !b.aDictionaryHas(sharedSecret) || b.forget(time.Now()) {
		t.Fatal("the folder lacks the secret, or is to be packed afresh though nothing has expired")
	}
	b.expireAllBut(3920)
	b.add()
	if b.forget(began) || b.add().New != 0 {
		t.Error("a folder that is younger than what it keeps is packed afresh")
	}
	if !b.forget(time.Now()) || b.add().New != 3920 || b.add().New != 0 {
		t.Error("not just the next run fetches every claim")
	}
	if again := b.forget(time.Now()); again || b.aDictionaryHas(sharedSecret) || !b.aDictionaryHas("line of report") {
		t.Errorf("the folder has the secret or no dictionary, or is to be packed again: %t", again)
	}
	b.expectWholeRestore(b.sound(), true)
}

func TestNoFolderIsPackedAfreshFromANodeThatHasLostClaims(t *testing.T) {
	b := newBackedUp(t)
	b.observe(50, year(2021))
	b.observe(10, time.Now().Add(-time.Minute))
	b.add()
	b.expireAllBut(10)
	b.add()
	if !b.forget(time.Now()) {
		t.Fatal("it is not to be packed afresh")
	}
	b.wipeAndStartWith("--assume-ready")
	if added := b.add(); added.Lacking != 10 {
		t.Errorf("after the loss it added %+v", added)
	}
	b.forget(time.Now())
	if r := b.restore(b.sound(), true); !r.Whole || r.Accepted != 10 {
		t.Errorf("it restored %+v", r)
	}
}
