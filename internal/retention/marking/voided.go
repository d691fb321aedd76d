package marking

import (
	"context"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store/tally"
)

// mostOfAVoid is how many old claims with a key a void can cover, and still keep them. More are a flood, of which it keeps
// none: any that stayed would keep all the others of its finding. Only tests change it.
var mostOfAVoid = 10_000

func (f *Far) mostVoided() int { return max(mostOfAVoid, f.Voided) }

// voided sorts old claims with a key by the voids that cover them. Only such a claim can tell a node that a new one repeats what was voided.
type voided struct {
	signerTable *counting.SignerTable
	byVoid      map[originsVoid]covered
	most        int
}

type originsVoid struct {
	origin uint32
	identity.Void
}

// covered is how many claims a void covers, and those of them that it keeps. What is revoked keeps out no repeat.
type covered struct {
	claims int
	kept   []uint64
}

func (m *Marking) newVoided(signerTable *counting.SignerTable) voided {
	return voided{signerTable, map[originsVoid]covered{}, m.far.mostVoided()}
}

func (v voided) add(seq uint64, enrolment uint32, at uint64) {
	for void := range v.signerTable.VoidsOf(seq, enrolment, at) {
		key := originsVoid{v.signerTable.Origin(enrolment), void}
		c := v.byVoid[key]
		c.claims++
		if c.claims > v.most {
			c.kept = nil
		} else if !v.signerTable.Revoked(enrolment) {
			c.kept = append(c.kept, seq)
		}
		v.byVoid[key] = c
	}
}

// keepVoided keeps what the voids keep, once all the old claims with a key have been added.
func (m *Marking) keepVoided(ctx context.Context, claims Claims, v voided) error {
	for _, c := range v.byVoid {
		if err := m.keepAll(claims, c.kept); err != nil {
			return err
		}
		if err := m.finishWork(ctx, claims); err != nil {
			return err
		}
	}
	return nil
}

// applyLateVoids keeps what any voids keep that have come since the last were applied.
func (m *Marking) applyLateVoids(ctx context.Context, claims Claims) error {
	v := m.newVoided(claims.SignerTable())
	if v.signerTable.Applied() == m.withdrawals || m.keyed.Len() == 0 {
		return nil
	}
	err := each(ctx, func(fn func(*tally.Row) bool) error { return claims.EachRowIn(&m.keyed, fn) }, func(c *tally.Row) error {
		v.add(c.Seq, c.Signer, c.At)
		return nil
	})
	if err == nil {
		err = m.keepVoided(ctx, claims, v)
	}
	if err == nil {
		m.withdrawals = v.signerTable.Applied()
	}
	return err
}
