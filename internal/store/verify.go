package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store/arrivals"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Report is what Verify found. A sound store has no Problems.
type Report struct {
	Claims, Pending uint64
	Problems        []string
	// Lapsed counts the claims that Salvage has left out.
	Lapsed uint64
}

const mostProblems = 100

var errEnoughProblems = errors.New("too many problems to list")

// Verify rechecks a store that nobody has open: every checksum, hash, signature
// and ancestor, and every count, finding and range against the claims
// themselves. It recovers from a crash as Open does, but on an overlay, so it changes nothing.
// progress may be nil.
func Verify(ctx context.Context, o Options, progress func(done, total uint64)) (_ Report, err error) {
	overlay := disk.NewOverlay(cmp.Or(o.FS, disk.OS))
	defer func() { err = errors.Join(err, overlay.Close()) }()
	a := &audit{signers: o.Signers}
	o.FS, o.Abort = overlay, ctx.Done()
	if problem := arrivals.Check(overlay, filepath.Join(o.Dir, arrivalsFile)); problem != nil {
		a.problem(nil, problem.Error())
	}
	if problem := manifest.Check(overlay, filepath.Join(o.Dir, manifest.Name)); problem != nil {
		a.problem(nil, problem.Error())
	}
	committed := index.MetaIn(overlay, filepath.Join(o.Dir, indexDir)) // before any rebuild
	s, err := recoverStore(o, func(problem string) { a.Problems = append(a.Problems, problem) })
	if err != nil {
		return a.Report, err
	}
	overlay.Settle()
	s.db.CheckUnitsOnce()
	s.db.OnMend(func(problem string) { a.problem(nil, problem) })
	if found := s.manifest.Found(); found.Inner.Damaged || found.Outer.Damaged {
		a.problem(nil, manifest.ErrDamaged.Error())
	}
	if s.atOpen.LacksInner || s.atOpen.LacksOuter || s.holdsLessThan(committed) {
		a.problem(nil, manifest.ErrLogLost.Error())
	}
	if problem := s.manifest.Found().CheckRecords(o.Manifest.Start); problem != nil {
		a.problem(nil, problem.Error())
	}
	a.Pending = uint64(s.pool.Size().Blocks)
	err = s.Read(func(p tally.Pinned) error {
		return a.checkClaims(ctx, p, s.writer.tally.Audit(a.problem), progress)
	})
	if err == nil {
		err = errors.Join(s.log.MendDictionaries(func(problem string) { a.problem(nil, problem) }), s.db.Check(ctx), s.WithRanges(func(tree *reconcile.Tree) error {
			return s.Read(func(p tally.Pinned) error { return a.checkRanges(tree, p.Ledger) })
		}))
	}
	if needsRebuild(err) || errors.Is(err, errEnoughProblems) {
		a.Problems, err = append(a.Problems, err.Error()), nil
	}
	return a.Report, errors.Join(err, s.closeFiles())
}

// holdsLessThan reports whether the store has fewer claims than the index with some meta had, with no drop since. That is the only
// evidence of a loss where no manifest says what was flushed.
func (s *Store) holdsLessThan(meta []byte) bool {
	var was struct { // the head of every release begins so, and has the log's serial further on
		_            [2]uint8
		Head         Mark
		End, Dropped uint64
	}
	n, err := binary.Decode(meta, binary.BigEndian, &was)
	if found := s.manifest.Found(); err != nil || found.Inner.Flushed != nil || found.Outer.Flushed != nil || s.log.Serial() == 0 {
		return false
	}
	return bytes.Contains(meta[n:], binary.BigEndian.AppendUint64(nil, s.log.Serial())) && s.now().ledger.Held() < was.Head.Claims-was.Dropped
}

// audit checks that each claim is signed, is found by its id and follows its parents.
type audit struct {
	signers Signers
	mu      sync.Mutex
	Report
}

// auditor does so for some of the claims, on one goroutine.
type auditor struct {
	*audit
	ledger     ledger.State
	decoder    claim.Decoder
	held       ledger.Held
	tally      *tally.Auditor
	signatures *sig.Batch
	signed     []claim.ID
}

func (a *audit) problem(id *claim.ID, problem string) {
	if id != nil {
		problem = fmt.Sprintf("claim %v: %s", id, problem)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.Problems) < mostProblems {
		a.Problems = append(a.Problems, problem)
	}
}

func (a *audit) expect(ok bool, id claim.ID, problem string) {
	if !ok {
		a.problem(&id, problem)
	}
}

// checkClaims deals the claims to all the cores, a batch at a time.
func (a *audit) checkClaims(ctx context.Context, p tally.Pinned, counts *tally.Audit, progress func(done, total uint64)) error {
	a.Claims = p.Ledger.Held()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var done uint64
	for seq := p.Ledger.Next(0); seq < p.Ledger.Head.Claims && groupCtx.Err() == nil; {
		seqs := make([]uint64, 0, verifyBatch)
		for ; len(seqs) < verifyBatch && seq < p.Ledger.Head.Claims; seq = p.Ledger.Next(seq + 1) {
			seqs = append(seqs, seq)
		}
		group.Go(func() error {
			err := a.checkBatch(p, counts, seqs)
			a.mu.Lock()
			defer a.mu.Unlock()
			done += uint64(len(seqs))
			if progress != nil {
				progress(done, a.Claims)
			}
			if len(a.Problems) >= mostProblems {
				return errEnoughProblems
			}
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	return counts.Finish()
}

func (a *audit) checkBatch(p tally.Pinned, counts *tally.Audit, seqs []uint64) error {
	return p.Index.Mapped(new(index.Snapshot), func(mapped *index.Snapshot) error {
		p.Index, p.Ledger = mapped, p.Ledger.On(mapped)
		from, to := seqs[0], seqs[len(seqs)-1]+1
		return counts.Among(p, from, to, func(counts *tally.Auditor) error {
			r := &auditor{audit: a, ledger: p.Ledger, tally: counts, signatures: signatureBatches.Get().(*sig.Batch), signed: make([]claim.ID, 0, len(seqs))}
			err := p.Ledger.Each(from, to, func(record blocklog.Record) error {
				seq := seqs[0]
				seqs = seqs[1:]
				return r.checkClaim(seq, record)
			})
			r.checkSignatures()
			signatureBatches.Put(r.signatures)
			return err
		})
	})
}

func (a *auditor) checkSignatures() {
	for i, valid := range a.signatures.Verify() {
		a.expect(valid, a.signed[i], ErrBadSignature.Error())
	}
}

func (a *auditor) checkClaim(seq uint64, record blocklog.Record) error {
	h := &a.held
	*h = ledger.Held{Record: record}
	a.decoder.Reset()
	if err := a.decoder.Decode(record.Payload, &h.Claim, &h.ID); err != nil {
		return fmt.Errorf("%w: %v: %w", blocklog.ErrDamaged, record.Position, err)
	}
	signer, known := a.signers.Signer(h.Enrolment)
	a.expect(known, h.ID, ErrUnknownEnrolment.Error())
	a.expect(h.Lab == a.signers.Lab(), h.ID, ErrOtherLab.Error())
	if known {
		a.signatures.Add(signer.Key, h.ID.SignedMessage(), h.Record.Signature)
		a.signed = append(a.signed, h.ID)
	}
	indexed, held, err := a.ledger.SeqOf(&h.ID)
	if err != nil {
		return err
	}
	a.expect(held && indexed == seq, h.ID, "its id does not lead to it")

	parents := make([]uint64, len(h.Parents))
	for i := range parents {
		if parents[i], held, err = a.ledger.SeqOf(&h.Parents[i]); err != nil || !held || parents[i] >= seq {
			a.expect(err != nil, h.ID, "it was accepted before its parent "+h.Parents[i].String())
			return err
		}
	}
	return a.tally.Claim(seq, h, parents)
}

// checkRanges checks the range tree against a new one.
func (a *audit) checkRanges(tree *reconcile.Tree, state ledger.State) error {
	kept, _, err := tree.Digest(0)
	if err != nil {
		return err
	}
	fresh, count, err := freshDigest(state)
	if err == nil && (fresh != kept || count != a.Claims) {
		a.problem(nil, "the range tree does not match the claims")
	}
	return err
}

// freshDigest builds a new range tree from a store's ids.
func freshDigest(state ledger.State) (digest [32]byte, count uint64, err error) {
	const step = 1 << 16
	source := &growingSource{state: state, nodes: make(map[string][]byte)}
	tree := reconcile.NewTree(source)
	for added := step; added == step; {
		added = 0
		err := state.ScanIDs(source.last, func(id claim.ID) bool {
			if id != source.last {
				tree.Add(id)
				source.last, added = id, added+1
			}
			return added < step
		})
		if err = errors.Join(err, tree.Refresh()); err != nil {
			return digest, 0, err
		}
	}
	return tree.Digest(0)
}

// growingSource is the store's ids up to last, with nodes of its own.
type growingSource struct {
	state ledger.State
	last  claim.ID
	nodes map[string][]byte
}

func (g *growingSource) ScanIDs(from claim.ID, fn func(claim.ID) bool) error {
	return g.state.ScanIDs(from, func(id claim.ID) bool { return id.Compare(g.last) <= 0 && fn(id) })
}

func (g *growingSource) Node(key []byte) ([]byte, bool, error) {
	value, ok := g.nodes[string(key)]
	return value, ok, nil
}

func (g *growingSource) PutNode(key, value []byte) { g.nodes[string(key)] = slices.Clone(value) }

// verifyBatch is how many claims Verify checks together, on one goroutine.
const verifyBatch = 4096
