package query

import (
	"cmp"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// A fold of a million runs takes seconds to make, so it is saved in the index. A saved fold answers nothing by itself. It is
// taken as one that was made under other records: a new fold starts from it, judges its claims again, and reads what has come since.
//
// It does say which classes the omitted claims are in. So a change to the rules of counting needs a new tally.Version.

// savedFold is what foldFrom needs of the fold that it starts from.
type savedFold struct {
	_ struct{} `cbor:",toarray"`
	foldOf
	Claims   []savedClaim
	Names    []savedName
	Extremes []counting.SavedExtremes
	Omitted  map[uint32]int
	// The messages of a thinned finding, below a seq.
	Members, Relays int
	Counted         uint64
}

// foldOf says what a saved fold is of.
type foldOf struct {
	Parts      []uint64
	Dropped    uint64 // see StepCache
	Records    RecordsMark
	From, Next uint64
}

type savedClaim struct {
	_ struct{} `cbor:",toarray"`
	counting.Claim
}

type savedName struct {
	_      struct{} `cbor:",toarray"`
	Digest claim.Digest
	Text   tally.RunRef
}

// mostSavedClaims bounds a saved fold, at about 100 bytes each.
const mostSavedClaims = 1 << 16

// foldSlots is where some findings' folds are saved. There are two, so that a watch which resumes from just before the latest has one.
type foldSlots struct {
	finding uint64
	first   uint8
	of      foldOf    // but for the records and the seqs
	holds   [2]foldOf // or the zero value, if a slot is of no use
}

// restoreFolds gives the step cache of some findings the folds that have been saved of them.
func (d *StepCache) restoreFolds(v *View, parts []*Stage) error {
	slots := &foldSlots{first: 2 * uint8(Bit(len(parts) > 1)), of: foldOf{Dropped: v.droppedOf(parts)}}
	for _, p := range parts {
		slots.of.Parts = append(slots.of.Parts, p.Number)
		if v.Index.Large(&p.Head) {
			slots.finding = p.Number
		}
	}
	for i := range slots.holds {
		value, err := v.Index.SavedFold(slots.finding, slots.first+uint8(i))
		if err != nil {
			return err
		}
		var saved savedFold
		if cbor.Unmarshal(value, &saved) != nil || !slots.takes(v, &saved.foldOf) {
			continue
		}
		slots.holds[i] = saved.foldOf
		d.folds.add(saved.stepCache(v), nil)
		if saved.Counted > d.next {
			d.members, d.relays, d.next = saved.Members, saved.Relays, saved.Counted
		}
	}
	d.slots = slots
	return nil
}

// takes reports whether a saved fold is of the same claims, and of records that this node has.
func (s *foldSlots) takes(v *View, saved *foldOf) bool {
	records, applied := v.RecordsMark(saved.Records.Withdrawals)
	return applied && records == saved.Records && saved.Dropped == s.of.Dropped && slices.Equal(saved.Parts, s.of.Parts)
}

func (saved *savedFold) stepCache(v *View) *StepCache {
	d := &StepCache{Claims: make([]counting.Claim, len(saved.Claims))}
	for i, c := range saved.Claims {
		d.Claims[i] = c.Claim
	}
	for _, name := range saved.Names {
		d.runs.names = append(d.runs.names, runName{name.Digest, name.Text})
	}
	d.fold = &fold{
		from: saved.From, next: saved.Next, signerTable: v.SignerTable.AsOf(saved.Records.Withdrawals), // and no edition
		extremes: counting.RestoreExtremes(saved.Extremes, d.Claims), omitted: saved.Omitted, kept: len(d.Claims),
	}
	return d
}

// saveIfDue saves a fold under the present records, once that would spare far more steps than it holds.
func (d *StepCache) saveIfDue(v *View, folded *StepCache) error {
	f := folded.fold
	due := f.unsaved >= max(v.Index.LargeAfter(), 4*len(folded.Claims)) && len(folded.Claims) <= mostSavedClaims
	if !due || v.Tally.Unknown > 0 {
		return nil
	}
	saved := savedFold{foldOf: d.slots.of, Extremes: f.extremes.Save(folded.Claims), Omitted: f.omitted, Members: d.members, Relays: d.relays, Counted: d.next}
	saved.Records, _ = v.RecordsMark(v.SignerTable.Applied())
	saved.From, saved.Next, f.unsaved = f.from, f.next, 0
	slot := Bit(d.slots.holds[1].before(&d.slots.holds[0]))
	if saved.before(&d.slots.holds[slot]) {
		return nil
	}
	for _, c := range folded.Claims {
		saved.Claims = append(saved.Claims, savedClaim{Claim: c})
	}
	for _, name := range folded.runs.names {
		saved.Names = append(saved.Names, savedName{Digest: name.digest, Text: name.text})
	}
	value, err := cbor.Marshal(&saved)
	if err == nil {
		d.slots.holds[slot] = saved.foldOf
		v.Source.SaveFold(tally.SavedFold{Finding: d.slots.finding, Slot: d.slots.first + uint8(slot), Value: value})
	}
	return err
}

func (a *foldOf) before(b *foldOf) bool {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Records.Withdrawals, b.Records.Withdrawals)) < 0
}
