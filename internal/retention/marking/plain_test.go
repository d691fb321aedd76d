package marking

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/seqset"
)

// plainlyDoomed applies Marking's five rules to every claim, again and again until they keep no more.
func (d *disk) plainlyDoomed(old, spared *seqset.Set, rules Rules) *seqset.Set {
	keepCount := rules.KeepCount
	doomed, signerTable, applied := old.Clone(), d.SignerTable(), map[uint64]bool{}
	doomed.Subtract(spared)
	youngRetraction := func(b *block) bool { return b.kind == claim.Retract && !old.Contains(d.seqs[b]) }
	pinned := func(claims []*block) bool {
		return keepCount > 0 && (len(d.records.stand(claims).agents) >= keepCount || slices.ContainsFunc(claims, youngRetraction))
	}
	for _, b := range d.all() {
		if old.Contains(d.seqs[b]) && (b.kind == claim.Retract || pinned(d.inFinding(b.finding))) {
			doomed.Remove(d.seqs[b])
		}
	}
	for _, b := range d.keptByVoids(old) {
		doomed.Remove(d.seqs[b])
	}
	for size := uint64(0); size != doomed.Len(); clear(applied) {
		size = doomed.Len()
		for _, b := range slices.Backward(d.all()) {
			if doomed.Contains(d.seqs[b]) {
				continue
			}
			for _, parent := range b.parents {
				doomed.Remove(d.seqs[parent])
			}
			if applied[b.finding] || !slices.ContainsFunc(d.inFinding(b.finding), func(o *block) bool { return doomed.Contains(d.seqs[o]) }) {
				continue
			}
			applied[b.finding] = true
			steps, _ := d.Steps(d.numbers[b.finding], old)
			flood := isFlood(steps, signerTable, rules.mostPlain())
			Deciders(steps, signerTable, d.Order(nil), flood, func(s *Step) { doomed.Remove(s.Seq) })
		}
	}
	return doomed
}

// keptByVoids returns the old claims with a key that a void covers, but for floods and for what is revoked.
func (d *disk) keptByVoids(old *seqset.Set) (kept []*block) {
	for agent, signer := range d.records.signers {
		for _, void := range signer.Voids {
			covered := d.where(func(b *block) bool {
				return b.keyed && int(b.agent) == agent && void.Covers(b.at) && old.Contains(d.seqs[b])
			})
			if len(covered) <= mostOfAVoid && signer.RevokedAt == 0 {
				kept = append(kept, covered...)
			}
		}
	}
	return kept
}
