package identity_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

const recordsDir = "/records"

func bundle(t testing.TB, lab *identitytest.Lab) *disktest.FS {
	t.Helper()
	fsys := disktest.New()
	content, err := lab.Registry().Bundled()
	if err == nil {
		err = fsys.MkdirAll(recordsDir)
	}
	if err == nil {
		err = disk.WriteAtomic(fsys, recordsDir+"/"+identity.BundledFile, content)
	}
	if err != nil {
		t.Fatal(err)
	}
	return fsys
}

func open(t testing.TB, fsys disk.FS) *identity.Registry {
	t.Helper()
	registry, err := identity.Open(fsys, recordsDir)
	if err != nil {
		t.Fatal(err)
	}
	return registry
}

func TestPowerLossAtAnyStepKeepsEveryAddedRecordInOrder(t *testing.T) {
	lab := identitytest.NewLab(t)
	node := lab.AddNode("n", "n:1")
	var agents []*identity.AgentKey
	for i := range 8 {
		agents = append(agents, lab.AddAgent(fmt.Sprint("a", i), "n"))
	}
	fsys := bundle(t, lab)
	registry := open(t, fsys)

	rng := rand.New(rand.NewPCG(1, 2))
	var acknowledged int
	check := func(after *disktest.FS) *identity.Registry {
		recovered := open(t, after)
		for i, agent := range agents[:acknowledged] {
			if signer, _ := recovered.Signer(agent.Enrolment()); signer.RevokedAt != uint64(i+1) {
				t.Fatalf("after %d revocations, %s has RevokedAt %d", acknowledged, agent.Name(), signer.RevokedAt)
			}
		}
		return recovered
	}
	fsys.SetHook(func(disktest.Op) error { check(fsys.Crash(rng)); return nil })
	for i, agent := range agents {
		add(t, registry, lab.RevokeAgent(agent.Name()))
		acknowledged++
		if err := registry.Announce(node, fmt.Sprint("n:", i+2), "n"); err != nil {
			t.Fatal(err)
		}
	}
	if check(fsys.Crash(nil)).View().Digest() != registry.View().Digest() {
		t.Error("the reopened registry differs")
	}
}

func TestAFullDiskShowsNoRecordThatItCouldNotKeep(t *testing.T) {
	lab := identitytest.NewLab(t)
	agent := lab.AddAgent("a", "n")
	fsys := bundle(t, lab)
	fsys.SetCapacity(fsys.Used())
	registry := open(t, fsys)
	keyring := lab.Keyring(registry, "n")
	revocation := lab.RevokeAgent("a")
	if _, err := registry.Add(revocation); !disk.IsFull(err) || registry.Withdrawals() != 0 {
		t.Fatalf("error %v with %d revocations shown", err, registry.Withdrawals())
	}
	if _, err := keyring.Lookup(agent.Token); !errors.Is(err, identity.ErrRevoked) {
		t.Errorf("the revoked token gives %v", err)
	}
	fsys.SetCapacity(1 << 20)
	add(t, registry, revocation)
	if open(t, fsys.Crash(nil)).Withdrawals() != 1 {
		t.Error("the revocation was lost once there was room")
	}
}

func TestADamagedFileIsRefusedByName(t *testing.T) {
	lab := identitytest.NewLab(t)
	lab.AddAgent("a", "n")
	fsys := bundle(t, lab)
	add(t, open(t, fsys), lab.RevokeAgent("a"))
	for _, path := range []string{recordsDir + "/bundled", recordsDir + "/learned"} {
		damaged := fsys.Crash(nil)
		if err := damaged.FlipBit(path, 500); err != nil {
			t.Fatal(err)
		}
		if _, err := identity.Open(damaged, recordsDir); err == nil || !strings.Contains(err.Error(), path+": the file is damaged") {
			t.Errorf("got %v", err)
		}
	}
}

func largeLab(b *testing.B) *identitytest.Lab {
	lab := identitytest.NewLab(b)
	for n := range 1000 {
		name := fmt.Sprintf("n%04d", n)
		lab.AddNode(name, name+".lab.example:7401")
		for a := range 5 {
			lab.AddAgent(fmt.Sprint(name, "-a", a), name)
		}
	}
	return lab
}

// BenchmarkOpen opens the records of 1,000 nodes and 5,000 agents.
func BenchmarkOpen(b *testing.B) {
	fsys := bundle(b, largeLab(b))
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / (1 << 20)
	}
	before := heap()
	var registry *identity.Registry
	for b.Loop() {
		registry = open(b, fsys)
	}
	b.ReportMetric(heap()-before, "MiB-held")
	runtime.KeepAlive(registry)
}

// BenchmarkAdd adds one record to those of 1,000 nodes and 5,000 agents.
func BenchmarkAdd(b *testing.B) {
	lab := largeLab(b)
	registry := open(b, bundle(b, lab))
	for b.Loop() {
		add(b, registry, lab.RevokeAgent("n0000-a0"))
	}
}
