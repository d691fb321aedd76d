package tally

import (
	"encoding/binary"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
)

// Records is what the lab's records say of enrolments. See identity.View.
type Records interface {
	Signer(claim.EnrolmentID) (identity.Signer, bool)
	Withdrawals() uint64
}

// FormerRecords is Records that may ask for the rules of counting.SignerTable.FormerRules. Only those of a proof do.
type FormerRecords interface{ FormerRules() bool }

// State is the part of the tally that is kept in memory. It never changes.
type State struct {
	Findings uint64
	unposted
	Signing
}

// Signing is what is known of the enrolments that have signed a claim.
type Signing struct {
	SignerTable counting.SignerTable
	// Edition changes whenever the SignerTable comes to say something else of an enrolment that it had.
	Edition uint64
	// Unknown counts the enrolments whose record has yet to arrive, as after records were lost.
	Unknown uint64
	// Arrivals is shared with later states, which only add to it.
	Arrivals *Arrivals

	ids []claim.EnrolmentID
	// retracted is the enrolments that have signed a retraction or a resolve, and retractors has them by
	// origin. Later states add to that, which only makes a reader look where it will find nothing.
	retracted  lineage.Set
	retractors *sync.Map
}

// RetractorsOf returns those of an origin's enrolments that may have signed a retraction or a resolve.
func (s *Signing) RetractorsOf(origin string) []uint32 {
	if !s.AnyRetracted() {
		return nil
	}
	value, _ := s.retractors.Load(origin)
	enrolments, _ := value.([]uint32)
	return enrolments
}

// HasRetracted reports whether an origin may have signed a retraction.
func (s *Signing) HasRetracted(origin string) bool { return s.RetractorsOf(origin) != nil }

// AnyRetracted reports whether any retraction or resolve may be held.
func (s *Signing) AnyRetracted() bool { return len(s.retracted) > 0 }

// MayHaveWithdrawn is false if, under a signer table, nothing of an enrolment's origin can be retracted, voided or revoked.
func (s *Signing) MayHaveWithdrawn(signerTable *counting.SignerTable, enrolment uint32) bool {
	return signerTable.Special(enrolment) || s.retracted.Has(enrolment)
}

// SeqFinder tells the seq of a claim that is held.
type SeqFinder func(*claim.ID) (seq uint64, held bool, err error)

// SignerTableOf returns what other records would say of the same enrolments.
func (s *Signing) SignerTableOf(records Records, seqOf SeqFinder) (counting.SignerTable, error) {
	t := signerTable{Signing: Signing{ids: s.ids}, records: records}
	err := t.refresh(seqOf)
	return t.SignerTable, err
}

// signerTable numbers enrolments in the order in which their first claims were
// accepted. The numbers belong to the index; names and revocations do not.
type signerTable struct {
	Signing
	records  Records
	column   *index.Column
	numbers  map[claim.EnrolmentID]uint32
	guesses  [1 << 15]uint16 // by the first bits of an id, the number that was last asked for
	enroller *counting.Enroller
	// named has the positions of the voids that name each claim, since rows have no ids.
	named map[claim.ID][]uint64
}

func (t *signerTable) load() error {
	const size = len(claim.EnrolmentID{})
	b := make([]byte, t.column.Len())
	if err := t.column.ReadAt(b, 0); err != nil {
		return err
	}
	t.numbers = make(map[claim.EnrolmentID]uint32, len(b)/size)
	for ; len(b) >= size; b = b[size:] {
		t.numbers[claim.EnrolmentID(b)] = uint32(len(t.ids))
		t.ids = append(t.ids, claim.EnrolmentID(b))
	}
	return nil
}

// refresh reads the records again.
func (t *signerTable) refresh(seqOf SeqFinder) error {
	t.named = map[claim.ID][]uint64{}
	former, asks := t.records.(FormerRecords)
	t.enroller, t.Unknown = counting.NewEnroller(t.records.Withdrawals(), asks && former.FormerRules()), 0
	for _, id := range t.ids {
		t.enter(id)
	}
	t.SignerTable, t.retractors = t.enroller.SignerTable(), new(sync.Map)
	for n := range t.retracted.All() {
		t.addRetractor(n)
	}
	t.Edition++
	for id := range t.named {
		if seq, held, err := seqOf(&id); err != nil {
			return err
		} else if held {
			t.noteNamed(&id, seq)
		}
	}
	return nil
}

// noteNamed is called as a claim or a void arrives, whichever is the later.
func (t *signerTable) noteNamed(id *claim.ID, seq uint64) {
	for _, position := range t.named[*id] {
		t.enroller.NoteNamed(seq, position)
	}
}

func (t *signerTable) enter(id claim.EnrolmentID) {
	signer, known := t.records.Signer(id)
	t.enroller.Add(signer)
	t.Unknown += bit(!known)
	for _, void := range signer.Voids {
		for _, id := range void.Named() {
			t.named[id] = append(t.named[id], void.Position)
		}
	}
}

// stale reports whether records have arrived that the SignerTable should apply.
func (t *signerTable) stale() bool {
	if t.SignerTable.Applied() != t.records.Withdrawals() {
		return true
	}
	return t.Unknown > 0 && slices.ContainsFunc(t.SignerTable.Enrolments(""), func(n uint32) bool {
		_, known := t.records.Signer(t.ids[n])
		return known
	})
}

// number gives each entry its enrolment's number. The guesses come first, in a loop so short that their cache misses overlap.
func (t *signerTable) number(entries []*Entry) {
	for _, e := range entries {
		e.signer = uint32(*t.guess(&e.Claim.Enrolment))
	}
	for _, e := range entries {
		if id := &e.Claim.Enrolment; int(e.signer) >= len(t.ids) || t.ids[e.signer] != *id {
			e.signer = t.numberOf(*id)
			*t.guess(id) = uint16(e.signer)
		}
		if len(t.named) > 0 {
			t.noteNamed(&e.ID, e.Seq)
		}
	}
}

func (t *signerTable) guess(id *claim.EnrolmentID) *uint16 {
	return &t.guesses[int(binary.LittleEndian.Uint16(id[:]))%len(t.guesses)]
}

// numberOf returns an enrolment's number, giving it the next if it has none.
func (t *signerTable) numberOf(id claim.EnrolmentID) uint32 {
	n, ok := t.numbers[id]
	if !ok {
		n = uint32(len(t.ids))
		t.numbers[id], t.ids = n, append(t.ids, id)
		t.column.Append(t.ids[n][:])
		t.enter(id)
		t.SignerTable = t.enroller.SignerTable()
	}
	return n
}

// retracts notes that an enrolment has signed a retraction or a resolve.
func (t *signerTable) retracts(n uint32) {
	if !t.retracted.Has(n) {
		t.retracted = slices.Clone(t.retracted)
		t.retracted.Add(n)
		t.addRetractor(n)
	}
}

func (t *signerTable) addRetractor(n uint32) {
	origin := t.SignerTable.Name(n)
	t.retractors.Store(origin, append(slices.Clip(t.RetractorsOf(origin)), n))
}

// Signers knows the lab's records. *identity.Registry is one.
type Signers interface {
	Records
	Lab() claim.LabID
	WithdrawalStamp(n uint64) (stamp uint64, ok bool)
	// Withheld returns every withheld id, and the findings that records name with them, in order of arrival.
	Withheld() ([]claim.ID, []claim.FindingID)
}
