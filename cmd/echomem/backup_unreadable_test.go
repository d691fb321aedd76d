package main

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/backup"
)

// spoil changes each file of a kind that is not among some earlier ones, and returns a Folder that puts up with that.
func (b *backedUp) spoil(kind string, earlier map[string]time.Time, change func(content []byte)) *backup.Folder {
	for path := range b.files() {
		if strings.Contains(path, "/"+kind+"/") && earlier[path].IsZero() {
			content, err := os.ReadFile(path)
			must(b.T, err)
			change(content)
			must(b.T, os.WriteFile(path, content, 0o600))
		}
	}
	return backup.NewFolder(b.dir, func(string, error) {})
}

func zero(content []byte) { clear(content) }

// loseAllUnawares leaves the node with no claim, and no note of the loss.
func (b *backedUp) loseAllUnawares() {
	b.wipeAndStartWith("--assume-ready")
	for deadline := time.Now().Add(scriptWait); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		start, err := b.node.StartBackup(b.Context())
		must(b.T, err)
		if !start.Lost && b.status().State == client.Ready {
			return
		}
	}
	b.Fatal("the node still knows of its loss")
}

func TestADamagedListOfKeysCostsNoClaim(t *testing.T) {
	for part, offset := range map[string]int{"its size": 1, "a key": 20} {
		t.Run(part, func(t *testing.T) {
			b := newBackedUp(t)
			b.observe(20, year(2021))
			b.add()
			folder := b.spoil("packs", nil, func(content []byte) { content[offset] ^= 1 })
			b.loseAllUnawares()
			b.observe(30, year(2022))
			added, err := folder.Add(t.Context(), b.node, plainRun)
			if err != nil || added.Lacking != 20 {
				t.Errorf("it added %+v: %v", added, err)
			}
			_, _ = folder.Add(t.Context(), b.node, repairRun)
			_, _ = folder.Forget(t.Context(), time.Now())
			r := b.restore(folder, false)
			if !r.Whole || b.status().Claims != 50 {
				t.Errorf("it restored %+v", r)
			}
		})
	}
}

func TestARunFailsIfTheNodeLacksWhatItCannotRead(t *testing.T) {
	for kind, claims := range map[string]int{"packs": 20, "trees": 12_000} {
		t.Run(kind, func(t *testing.T) {
			b := newBackedUp(t)
			b.observe(claims, year(2021))
			b.add()
			folder := b.spoil(kind, nil, zero)
			b.loseAllUnawares()
			added, err := folder.Add(t.Context(), b.node, repairRun)
			if err == nil || !strings.Contains(err.Error(), "may lack") {
				t.Errorf("it added %+v: %v", added, err)
			}
		})
	}
}

func TestForgettingKeepsTheLastCopyOfAClaimThatCannotHaveExpired(t *testing.T) {
	b := newBackedUp(t)
	b.observe(100, year(2021))
	young := b.observe(1, time.Now())[0]
	b.add()
	earlier := b.files()
	b.expireAllBut(1)
	b.add() // moves the young claim to a new pack
	folder := b.spoil("packs", earlier, zero)
	b.loseAllUnawares()
	b.observe(1, time.Now()) // so that the number of claims shows nothing
	if added, err := folder.Add(t.Context(), b.node, repairRun); !errors.Is(err, backup.ErrUnaccounted) {
		t.Fatalf("a new claim hid the loss: %+v, %v", added, err)
	}
	_, err := folder.Add(t.Context(), b.node, backup.AddOptions{Repair: true, AssumeExpired: true, Progress: noProgress})
	must(t, err)
	gone, err := folder.Forget(t.Context(), time.Now())
	if err != nil || gone.Kept != 2 {
		t.Errorf("it forgot %+v: %v", gone, err)
	}
	b.restore(folder, false)
	_, err = b.node.Claim(t.Context(), young)
	must(t, err)
	b.add()
	gone, err = folder.Forget(t.Context(), time.Now())
	if err != nil || gone.Kept != 1 {
		t.Errorf("once the claim is back, it forgot %+v: %v", gone, err)
	}
}
