package identity

import (
	"crypto/x509"
	"slices"
)

// A machine that survives a lost lab may hold the last copy of a claim. So once a later founding has retired it, the two link, and
// it hands over as any retired node does. It learns of that as it dials a founder which has taken the name and address of one
// that it knew: the founder shows the retirement, in a notice behind its own certificate.
//
// A rehearsal retires live nodes too, and its records would end the live lab's keys. So only a Stranded node takes that notice.

// mayLink reports whether this node may link with the holder of an enrolment, which need not be held.
func (v *View) mayLink(own, shown *record) bool {
	return !v.apart(own, shown) || v.retirementBy(own, shown) != nil || v.retirementBy(shown, own) != nil
}

// retirementBy returns the record by which the founding of one enrolment has retired that of another founding, or nil.
func (v *View) retirementBy(member, survivor *record) *record {
	if _, retired := v.ended(survivor, retirement, survivor.Name); !retired {
		return nil
	}
	i := slices.IndexFunc(v.records, func(r *record) bool { return v.retiresFor(member, survivor, r) })
	if i < 0 {
		return nil
	}
	return v.records[i]
}

// retiresFor reports whether a record is such a one.
func (v *View) retiresFor(member, survivor, r *record) bool {
	return r.Kind == retirement && r.Name == survivor.Name && r.Issued >= survivor.Issued && v.nodes[survivor.Name].is(survivor) &&
		r.Founding != 0 && r.Founding == v.foundingOf(member) && r.Founding != v.foundingOf(survivor)
}

// is allows r to be nil.
func (r *record) is(other *record) bool { return r != nil && r.id == other.id }

// takeRetirement keeps the one that the named listener shows, if this node is to.
func (t *TLS) takeRetirement(chain []*x509.Certificate, name string) {
	if len(chain) != 2 || !t.Stranded() {
		return
	}
	member, err := t.enrolmentIn(chain)
	if err != nil || member.Name != name {
		return
	}
	encoded, _ := t.noticeIn(chain[1])
	if retired, err := decodeRecord(encoded); err == nil && t.registry.View().retiresFor(member, t.self.enrolment, retired) {
		_, _ = t.registry.Add(encoded) // without it the handshake fails, and the next brings it again
	}
}
