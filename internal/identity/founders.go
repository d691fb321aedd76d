package identity

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// A lab that is founded again enrols its founders before it has the old lab's records. So a founder's enrolment gives
// its token no right that the name's enrolment before it had lost. Only tokens go by this: it can change in either
// direction as records come, which the validity of a claim must not.

// rights says what the token of an agent enrolment may not do.
func (v *View) rights(enrolment *record) (revoked, readOnly bool) {
	if enrolment.Founder {
		var before *record
		for _, other := range v.superseded[enrolment.Name] {
			if enrolment.supersedes(other) && other.supersedes(before) {
				before = other
			}
		}
		if before != nil {
			revoked, readOnly = v.rights(before)
		}
	}
	return revoked || v.revokedAt(enrolment) != 0, readOnly || enrolment.ReadOnly
}

// Merge is what the records of an export would do to a lab. It checks no signature, so it can only advise.
type Merge struct {
	// Records are the export's, less its Policies. Enrolments come first, so that no token is revoked on the way to being sound.
	Records, Policies [][]byte
	// Ended describes the keys in use which the export does not know, and would yet end. NotBefore is later than all of its records.
	Ended     []string
	NotBefore time.Time
	// Revoked are the agents whose tokens work now, and would be revoked.
	Revoked []string
	// Demoted are the export's curators whose present keys are no curators'.
	Demoted []string
	// Unplaced are the lab's permanent nodes that have no zone, if the export would have it require zones.
	Unplaced []string
	// Loosens is set if the lab would have a policy that keeps something which its present one does not, and Tightens for the reverse.
	Loosens, Tightens bool
}

// PlanMerge compares the records that a node holds with those of an export.
func PlanMerge(held, export [][]byte) (m Merge, err error) {
	ours, err := decodeRecords(held)
	if err != nil {
		return m, err
	}
	theirs, err := decodeRecords(export)
	if err != nil {
		return m, err
	}
	isEnrolment := func(r *record) bool { return r.Kind == nodeEnrolment || r.Kind == agentEnrolment }
	m.Policies = encodedWhere(theirs, func(r *record) bool { return r.Kind == retention })
	m.Records = slices.Concat(encodedWhere(theirs, isEnrolment), encodedWhere(theirs, func(r *record) bool { return !isEnrolment(r) && r.Kind != retention }))

	before, old := newView(ours), newView(theirs)
	after := newView(append(slices.DeleteFunc(theirs, func(r *record) bool {
		return before.byID[r.id] != nil || len(ours) > 0 && r.Lab != ours[0].Lab // the node refuses another lab's
	}), ours...))
	present, merged := before.Policy().Retention, after.Policy().Retention
	m.Loosens, m.Tightens = merged.KeepsMoreThan(present), present.KeepsMoreThan(merged)
	m.NotBefore = time.UnixMicro(int64(old.lastIssued)).Truncate(time.Second).Add(time.Second).UTC()
	for _, was := range before.Nodes() {
		is, _ := after.Node(was.Name)
		if old.byID[was.Enrolment] == nil && !was.Retired && !was.Revoked && (is.Enrolment != was.Enrolment || is.Retired || is.Revoked) {
			m.Ended = append(m.Ended, "node "+was.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(before.agents)) {
		switch enrolment := before.agents[name]; {
		case before.agent(enrolment).Revoked:
		case after.agent(after.agents[name]).Revoked:
			m.Revoked = append(m.Revoked, name)
		case after.agents[name] != enrolment && old.byID[enrolment.id] == nil:
			m.Ended = append(m.Ended, "agent "+name)
		case after.agents[name].Founder && !after.agents[name].Curator && old.agents[name] != nil && old.agents[name].Curator:
			m.Demoted = append(m.Demoted, name)
		}
	}
	if after.ZonesRequired() && !before.ZonesRequired() {
		_, were := before.Zones()
		_, are := after.Zones()
		m.Unplaced = slices.DeleteFunc(were, func(name string) bool { return !slices.Contains(are, name) })
	}
	return m, nil
}

func decodeRecords(encoded [][]byte) (records []*record, err error) {
	records = make([]*record, len(encoded))
	for i := range encoded {
		if records[i], err = decodeRecord(encoded[i]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadRecord, err)
		}
	}
	return records, nil
}
