package expiry

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/standing"
)

// plainlyDoomed applies Marking's four rules to every claim, again and again until they keep no more.
func (d *disk) plainlyDoomed(t Task) *seqset.Set {
	doomed, census, heeded := t.Old.Clone(), d.Census(), map[uint64]bool{}
	doomed.Subtract(t.Spared)
	young := func(c standing.Claim) bool { return !t.Old.Contains(c.Seq) }
	for _, b := range d.all() {
		if t.Old.Contains(d.seqs[b]) &&
			(b.kind == claim.Retract || t.KeepCount > 0 && len(d.records.stand(d.inFinding(b.finding)).agents) >= t.KeepCount) {
			doomed.Remove(d.seqs[b])
		}
	}
	for size := uint64(0); size != doomed.Len(); clear(heeded) {
		size = doomed.Len()
		for _, b := range slices.Backward(d.all()) {
			if doomed.Contains(d.seqs[b]) {
				continue
			}
			for _, parent := range b.parents {
				doomed.Remove(d.seqs[parent])
			}
			if heeded[b.finding] || !slices.ContainsFunc(d.inFinding(b.finding), func(o *block) bool { return doomed.Contains(d.seqs[o]) }) {
				continue
			}
			heeded[b.finding] = true
			steps, _ := d.Steps(d.numbers[b.finding])
			for _, step := range Deciders(slices.DeleteFunc(steps, young), census, d.Order(nil)) {
				doomed.Remove(step.Seq)
			}
		}
	}
	return doomed
}
