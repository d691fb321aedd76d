package identity_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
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

func manyEnrolments(lab *identitytest.Lab, n int) (records [][]byte) {
	for i := range n {
		key, _ := lab.Authority.EnrolAgent(fmt.Sprint("a", i%50), "n")
		records = append(records, key.Record())
	}
	return records
}

func TestAChangeDoesNotRewriteYearsOfEnrolments(t *testing.T) {
	for _, level := range []int{2, 3} {
		lab := identitytest.NewLab(t)
		fsys := disktest.New()
		empty, _ := identity.NewRegistry(lab.Authority.Public()).Bundled()
		if err := errors.Join(fsys.MkdirAll(recordsDir), disk.WriteAtomic(fsys, recordsDir+"/bundled", empty)); err != nil {
			t.Fatal(err)
		}
		registry, rng, held := open(t, fsys), rand.New(rand.NewPCG(1, 2)), 0
		var before []byte
		raise, _ := lab.Authority.RaiseLevel(level)
		for _, records := range [][][]byte{{raise}, manyEnrolments(lab, 1000), manyEnrolments(lab, 1500), manyEnrolments(lab, 1)} {
			before, _ = disk.ReadFile(fsys, recordsDir+"/learned")
			var crashes []*disktest.FS
			fsys.SetHook(func(disktest.Op) error { crashes = append(crashes, fsys.Crash(rng)); return nil })
			added, err := registry.Add(records...)
			fsys.SetHook(nil)
			for _, crashed := range crashes {
				if kept := len(open(t, crashed).View().Records()); kept < held {
					t.Errorf("a power cut left %d records of %d", kept, held)
				}
			}
			held += added
			registry = open(t, fsys)
			if kept := len(registry.View().Records()); kept != held || added != len(records) || err != nil {
				t.Fatalf("%d records of %d were kept: %v", kept, held, err)
			}
		}
		if learned, _ := disk.ReadFile(fsys, recordsDir+"/learned"); len(learned) != len(before) {
			t.Errorf("at level %d one record took the file from %d bytes to %d", level, len(before), len(learned))
		}
	}
}

func TestOneForgeryAmongManyRecordsIsRefusedAlone(t *testing.T) {
	lab := identitytest.NewLab(t)
	records := manyEnrolments(lab, 1000)
	records[300][len(records[300])-40] ^= 1
	added, err := identity.NewRegistry(lab.Authority.Public()).Add(append(records, records[:200]...)...)
	if added != 999 || !errors.Is(err, identity.ErrBadRecord) {
		t.Errorf("added %d: %v", added, err)
	}
}

// BenchmarkYearsOfRecords takes 208,000 enrolments as a peer sends them, and then one more. It looks a signer up after each change.
func BenchmarkYearsOfRecords(b *testing.B) {
	lab := identitytest.NewLab(b)
	registry, records := open(b, bundle(b, lab)), manyEnrolments(lab, 208_000)
	raise, _ := lab.Authority.RaiseLevel(3)
	add(b, registry, raise)
	change := func(records [][]byte) {
		old := registry.View()
		add(b, registry, records...)
		registry.View().Since(old)
		registry.Signer(claim.EnrolmentID{})
	}
	began := time.Now()
	for frame := range slices.Chunk(records, 1024) {
		change(frame)
	}
	all := time.Since(began)
	for b.Loop() {
		change(manyEnrolments(lab, 1))
	}
	b.ReportMetric(all.Seconds(), "s-for-all")
}

// BenchmarkAddNode adds a node and its address to 1,000 nodes and 5,000 agents.
func BenchmarkAddNode(b *testing.B) {
	lab := largeLab(b)
	registry := open(b, bundle(b, lab))
	for b.Loop() {
		if err := registry.Announce(lab.AddNode("new", ""), "new:1", "new"); err != nil {
			b.Fatal(err)
		}
	}
}

func TestANewBundleKeepsTheOrderOfWithdrawals(t *testing.T) {
	lab, names := identitytest.NewLab(t), []string{"a", "b", "c", "d"}
	var agents []*identity.AgentKey
	for _, name := range names {
		agents = append(agents, lab.AddAgent(name, "n"))
	}
	other, revocations := lab.Registry(), [][]byte{lab.RevokeAgent("a")}
	fsys := bundle(t, lab)
	for _, name := range names[1:] {
		revocations = append(revocations, lab.RevokeAgent(name))
	}
	registry := open(t, fsys)
	level, err := lab.Authority.RaiseLevel(identity.CountingLevel)
	if err != nil {
		t.Fatal(err)
	}
	add(t, registry, level) // which takes the second position
	for i := range revocations {
		add(t, other, revocations[len(names)-1-i])
		add(t, registry, revocations[min(i, 2)]) // it stops before the last
	}
	add(t, other, level)
	content, err := other.Bundled()
	if err = errors.Join(err, disk.WriteAtomic(fsys, recordsDir+"/"+identity.BundledFile, content)); err != nil {
		t.Fatal(err)
	}
	rekeyed := open(t, fsys)
	for i, agent := range agents {
		if signer, _ := rekeyed.Signer(agent.Enrolment()); signer.RevokedAt != []uint64{1, 3, 4, 5}[i] {
			t.Errorf("%s has RevokedAt %d", agent.Name(), signer.RevokedAt)
		}
	}
}
