package identity

import "tallowreach.example/echomem/claim/sig"

// Verifiers lists the key of every agent enrolment. The first so many are active: they may still sign.
func (v *View) Verifiers() (all []*sig.Verifier, active int) {
	var ended []*sig.Verifier
	for _, r := range v.records {
		if r.Kind != agentEnrolment {
			continue
		}
		revoked, readOnly := v.rights(r)
		node, retired := v.nodes[r.Node], false
		if node != nil {
			_, retired = v.ended(node, retirement, r.Node)
		}
		if v.agents[r.Name] == r && !revoked && !readOnly && !retired {
			all = append(all, r.verifier)
		} else {
			ended = append(ended, r.verifier)
		}
	}
	return append(all, ended...), len(all)
}

// MakeTables speeds up the checking of every agent's signatures, in a process that shares no tables with a node.
func (v *View) MakeTables(budget int) {
	all, _ := v.Verifiers()
	sig.NewTables(all, budget).Give(all)
}
