package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/reconcile"
)

// Report is what Verify found. A sound store has no Problems.
type Report struct {
	Claims, Pending uint64
	Problems        []string
}

const mostProblems = 100

var errEnoughProblems = errors.New("too many problems to list")

// Verify rechecks a store that nobody has open: every checksum, hash, signature
// and ancestor, and every count, finding and range against the claims
// themselves. It recovers from a crash as Open does. progress may be nil.
func Verify(ctx context.Context, o Options, progress func(done, total uint64)) (Report, error) {
	a := &audit{}
	o.Abort = ctx.Done()
	s, err := recoverStore(o, func(problem string) { a.Problems = append(a.Problems, problem) })
	if err != nil {
		return a.Report, err
	}
	a.view, a.Claims, a.Pending = s.view(), uint64(s.head.claims), uint64(s.pool.len())
	err = s.eachHeld(ctx, func(seq uint32, h *held) error {
		if progress != nil && (seq%mostCheckBatch == 0 || seq+1 == s.head.claims) {
			progress(uint64(seq)+1, a.Claims)
		}
		if len(a.Problems) >= mostProblems {
			return errEnoughProblems
		}
		return a.checkClaim(seq, h)
	})
	a.checkSignatures()
	if err == nil {
		err = errors.Join(s.ix.db.Check(ctx), a.checkTotals())
	}
	if needsRebuild(err) || errors.Is(err, errEnoughProblems) {
		a.Problems, err = append(a.Problems, err.Error()), nil
	}
	return a.Report, errors.Join(err, s.closeFiles())
}

// audit checks each claim against its parents. By induction from the roots,
// that checks each against all its ancestors.
type audit struct {
	Report
	view       view
	signatures sig.Batch
	signed     []claim.ID

	findings, inFindings uint64
}

func (a *audit) expect(ok bool, id claim.ID, problem string) {
	if !ok {
		a.Problems = append(a.Problems, fmt.Sprintf("claim %v: %s", id, problem))
	}
}

func (a *audit) checkSignatures() {
	for i, valid := range a.signatures.Verify() {
		a.expect(valid, a.signed[i], ErrBadSignature.Error())
	}
	a.signed = a.signed[:0]
}

func (a *audit) checkClaim(seq uint32, h *held) error {
	v := a.view
	signer, known := v.options.Signers.Signer(h.Enrolment)
	a.expect(known, h.id, ErrUnknownEnrolment.Error())
	a.expect(h.Lab == v.options.Signers.Lab(), h.id, ErrOtherLab.Error())
	if known {
		a.signatures.Add(signer.Key, h.id.SignedMessage(), h.record.Signature)
		if a.signed = append(a.signed, h.id); len(a.signed) == mostCheckBatch {
			a.checkSignatures()
		}
	}
	indexed, held, err := v.ix.seqOf(&h.id)
	if err != nil {
		return err
	}
	a.expect(held && indexed == seq, h.id, "its id does not lead to it")

	parents, rows := make([]uint32, len(h.Parents)), make([]row, len(h.Parents))
	for i := range h.Parents {
		if parents[i], held, err = v.ix.seqOf(&h.Parents[i]); err != nil || !held || parents[i] >= seq {
			a.expect(err != nil, h.id, "it was accepted before its parent "+h.Parents[i].String())
			return err
		}
		if rows[i], err = v.ix.row(parents[i]); err != nil {
			return err
		}
	}
	if err := a.checkSummary(seq, h, rows); err != nil {
		return err
	}
	if h.Kind == claim.Relay {
		return a.checkRelay(seq, h, parents[0], &rows[0])
	}
	finding, found, err := v.ix.findFinding(h.Finding())
	a.expect(err != nil || found && finding == h.row.finding && !h.row.relay, h.id, "it is in the wrong finding")
	if err != nil || h.row.finding != seq {
		return err
	}
	return a.checkFinding(seq, h.id)
}

func (a *audit) checkSummary(seq uint32, h *held, parents []row) error {
	if h.Kind == claim.Observe {
		number, numbered := a.view.signers.numbers[h.Enrolment]
		a.expect(numbered && h.row.Summary == lineage.Root(seq, number), h.id, "it is not its own root")
		return nil
	}
	summaries := make([]lineage.Summary, len(parents))
	for i := range parents {
		summaries[i] = parents[i].Summary
	}
	ok, err := a.view.ix.graph.IsMerge(h.row.Summary, summaries)
	a.expect(ok || err != nil, h.id, "its origins or roots are not those of its parents")
	return err
}

func (a *audit) checkRelay(seq uint32, h *held, parentSeq uint32, parent *row) error {
	inherited, err := a.view.ix.inheritance(parentSeq, parent)
	if err != nil {
		return err
	}
	kept, err := a.view.ix.inheritance(seq, &h.row)
	ok := kept == inherited.relayedBy(&h.Claim) && h.row.finding == parent.finding
	a.expect(ok || err != nil, h.id, "it does not inherit what its parent says")
	return err
}

// checkFinding works a finding's numbers out again from its claims.
func (a *audit) checkFinding(finding uint32, id claim.ID) error {
	v := a.view
	var want tally
	var count, cited lineage.Set
	members := v.ix.findingList(listOfFinding, finding)
	add := func(seq uint32) (bool, error) {
		r, err := v.ix.row(seq)
		if err != nil {
			return false, err
		}
		a.expect(r.finding == finding, id, "its finding lists a stranger")
		want.claims++
		if r.relay {
			want.relays++
			return true, nil
		}
		if enrolment, _ := r.Origins.Only(); r.Anchor.Is(seq) {
			count.Add(enrolment)
		}
		origins, err := v.ix.graph.Members(r.Origins)
		for enrolment := range origins.All() {
			cited.Add(enrolment)
		}
		return true, err
	}
	for key, first := []byte(nil), true; first || key != nil; first = false {
		var err error
		if key, err = members.visit(key, add); err != nil {
			return err
		}
	}
	a.findings, a.inFindings = a.findings+1, a.inFindings+want.claims
	f, _, err := v.numbers(finding, v.head.claims)
	got := []int{f.Count, f.Cited, f.Claims, f.Relays}
	census := &v.signers.census
	wanted := []int{census.Count(count, v.asOf), census.Count(cited, v.asOf), int(want.claims), int(want.relays)}
	a.expect(slices.Equal(got, wanted) || err != nil, id, "its finding's numbers are not those of its claims")
	return err
}

// checkTotals checks that the indexes hold nothing beyond the claims, and that the range tree is theirs.
func (a *audit) checkTotals() error {
	v := a.view
	if a.inFindings != a.Claims || a.findings != uint64(v.head.findings) {
		a.Problems = append(a.Problems, "the findings do not hold each claim once")
	}
	kept, _, err := v.ranges.Digest(0)
	if err != nil {
		return err
	}
	fresh, count, err := freshDigest(v.Store)
	if err == nil && (fresh != kept || count != a.Claims) {
		a.Problems = append(a.Problems, "the range tree does not match the claims")
	}
	return err
}

// freshDigest builds a new range tree from the store's ids.
func freshDigest(s *Store) (digest [32]byte, count uint64, err error) {
	source := &growingSource{ix: s.ix, nodes: make(map[string][]byte)}
	tree := reconcile.NewTree(source)
	for {
		ids, err := s.IDs(source.last, 1<<16)
		if err != nil {
			return digest, 0, err
		}
		if len(ids) == 0 {
			return tree.Digest(0)
		}
		for _, source.last = range ids {
			tree.Add(source.last)
		}
		if err := tree.Refresh(); err != nil {
			return digest, 0, err
		}
	}
}

// growingSource is the store's ids up to last, with nodes of its own.
type growingSource struct {
	ix    *indexes
	last  claim.ID
	nodes map[string][]byte
}

func (g *growingSource) ScanIDs(from claim.ID, fn func(claim.ID) bool) error {
	return g.ix.ScanIDs(from, func(id claim.ID) bool { return id.Compare(g.last) <= 0 && fn(id) })
}

func (g *growingSource) Node(key []byte) ([]byte, bool, error) {
	value, ok := g.nodes[string(key)]
	return value, ok, nil
}

func (g *growingSource) PutNode(key, value []byte) { g.nodes[string(key)] = slices.Clone(value) }
