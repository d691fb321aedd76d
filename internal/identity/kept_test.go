package identity_test

import (
	"math/rand/v2"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestANewBundleTakesAwayNoRecord(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddAgent("first", "n")
	fsys, rng := bundle(t, lab), rand.New(rand.NewPCG(1, 2))
	want := open(t, fsys).View().Issued()
	check := func(folder disk.FS) {
		if got := open(t, folder).View().Issued(); got != want {
			t.Fatalf("it has %d records of %d", got, want)
		}
	}
	for _, name := range []string{"second", "third", "fourth"} {
		registry := open(t, fsys)
		fsys.SetHook(func(disktest.Op) error { check(fsys.Crash(rng)); return nil })
		if err := registry.KeepBundle(); err != nil {
			t.Fatal(err)
		}
		fsys.SetHook(nil)
		again := identity.NewRegistry(lab.Authority.Public())
		add(t, again, lab.AddAgent(name, "n").Record())
		content, err := again.Bundled()
		if err == nil {
			err = disk.WriteAtomic(fsys, recordsDir+"/"+identity.BundledFile, content)
		}
		if err != nil {
			t.Fatal(err)
		}
		want++
		check(fsys)
	}
}

func TestTheBundleOfANewFoundingTakesAwayNoRecordOfAFolderThatKeptNone(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddAgent("first", "n")
	fsys, rng := bundle(t, lab), rand.New(rand.NewPCG(1, 2))
	want := open(t, fsys).View().Issued() + 1
	check := func(folder disk.FS) {
		if got := open(t, folder).View().Issued(); got != want {
			t.Fatalf("it has %d records of %d", got, want)
		}
	}
	again := identity.NewRegistry(lab.Authority.Public())
	add(t, again, lab.AddAgent("second", "n").Record())
	content, err := again.Bundled()
	if err == nil {
		err = disk.WriteAtomic(fsys, recordsDir+"/"+identity.RefoundedFile, content)
	}
	if err != nil {
		t.Fatal(err)
	}
	check(fsys)
	fsys.SetHook(func(disktest.Op) error { check(fsys.Crash(rng)); return nil })
	if err := identity.SettleBundle(fsys, recordsDir); err != nil {
		t.Fatal(err)
	}
	fsys.SetHook(nil)
	check(fsys)
	if _, err := disk.ReadFile(fsys, recordsDir+"/"+identity.RefoundedFile); err == nil {
		t.Error("the next such bundle would write over this one")
	}
}

// An earlier release does not renew the copy when its node is rekeyed.
func TestTheBundleOfANewFoundingTakesAwayNoRecordOfAFolderWhoseCopyIsStale(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddAgent("first", "n")
	fsys, rng := bundle(t, lab), rand.New(rand.NewPCG(1, 2))
	want := open(t, fsys).View().Issued() + 2
	if err := open(t, fsys).KeepBundle(); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{identity.BundledFile, identity.RefoundedFile} {
		again := identity.NewRegistry(lab.Authority.Public())
		add(t, again, lab.AddAgent(file, "n").Record())
		content, err := again.Bundled()
		if err == nil {
			err = disk.WriteAtomic(fsys, recordsDir+"/"+file, content)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	check := func(folder disk.FS) {
		if got := open(t, folder).View().Issued(); got != want {
			t.Fatalf("it has %d records of %d", got, want)
		}
	}
	fsys.SetHook(func(disktest.Op) error { check(fsys.Crash(rng)); return nil })
	if err := identity.SettleBundle(fsys, recordsDir); err != nil {
		t.Fatal(err)
	}
	fsys.SetHook(nil)
	check(fsys)
	if err := open(t, fsys).KeepBundle(); err != nil {
		t.Fatal(err)
	}
	check(fsys)
}
