package identity_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
)

// describe prints all that a view says.
func describe(v *identity.View, enrolments []claim.EnrolmentID) string {
	stamp, _ := v.WithdrawalStamp(v.Withdrawals())
	text := fmt.Sprint(v.Roster(), v.Permanent(), v.Awaited(), v.Nodes(), v.Agents(), v.Digest(), v.MembershipDigest(), v.AllWithheld(), v.Policies(), stamp)
	for _, id := range enrolments {
		signer, known := v.Signer(id)
		signer.Key = nil
		text += fmt.Sprint(signer, known)
	}
	return text
}

func TestAChangeGivesTheViewThatARestartWouldAndLeavesOlderOnesAlone(t *testing.T) {
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 2))
		lab, records, enrolments := randomLab(t, rng)
		agents := lab.Registry().View().Agents()
		for i := range 6 {
			more := [][]byte{lab.Void(agents[i%2].Name, 1, 2), lab.Withhold(claim.ID{byte(i + 1)}), lab.Retain(identity.Retention{})}
			records = slices.Insert(records, rng.IntN(len(records)), more...)
		}
		fsys, registry := bundle(t, lab), identity.NewRegistry(lab.Authority.Public())
		said := map[*identity.View]string{}
		for some := range slices.Chunk(records, 1+int(seed%4)) {
			old := registry.View()
			add(t, registry, some...)
			view := registry.View()
			said[view] = describe(view, enrolments)
			old.IfVoided(agents[0].Name, nil, identity.Void{Until: 9})
			old.IfAgentRevoked(agents[0].Name)

			content, err := registry.Bundled()
			if err == nil {
				err = disk.WriteAtomic(fsys, recordsDir+"/"+identity.BundledFile, content)
			}
			if err != nil {
				t.Fatal(err)
			}
			if want := describe(open(t, fsys).View(), enrolments); said[view] != want {
				t.Fatalf("seed %d: a change gave\n%s\nand a restart\n%s", seed, said[view], want)
			}
			held := old.Records()
			fresh := slices.DeleteFunc(view.Records(), func(r []byte) bool {
				return slices.ContainsFunc(held, func(other []byte) bool { return slices.Equal(r, other) })
			})
			if got := len(view.Since(old)); got != len(fresh) {
				t.Fatalf("seed %d: %d records are new since the last view, want %d", seed, got, len(fresh))
			}
		}
		for view, was := range said {
			if describe(view, enrolments) != was {
				t.Fatalf("seed %d: a later change has altered a view", seed)
			}
		}
	}
}
