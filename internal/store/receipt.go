package store

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"path/filepath"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Reasons why a store may lack what it has flushed.
var (
	errLogLost        = errors.New("the log lacks claims that it had flushed")
	errPoolLost       = errors.New("the pending pool lacks claims that it had flushed")
	errReceiptDamaged = errors.New("the note of how far the store had flushed is damaged; the next start writes it again")
	errDoubted        = errors.New("an earlier start found that the store may lack claims")
)

// ErrCopied is the Doubt of a store that has no other fault than being a copy.
var ErrCopied = errors.New("the node's folder is a copy, and may be an old one")

// Doubt returns why the store may lack something that it had flushed, as Open found it, or nil.
// Every Open says so again until DoubtRecorded is called.
func (s *Store) Doubt() error { return s.doubt }

// DoubtRecorded says that the caller has durably taken note of Doubt, and of Renumbered.
func (s *Store) DoubtRecorded() {
	s.receipts.update(func(r *receipt) { r.Doubted, r.Renumbered = false, renumbering{} })
	s.upgrade.end()
}

// receipt says what a store has flushed. It lies outside the store, and is written after each flush and before that is
// acknowledged. So it outlives the process exactly, and a power cut to within receiptLag.
//
// Invariant: a receipt is never ahead of the disk, so a store that falls short of its receipt has lost something.
type receipt struct {
	Mark   Mark
	LogEnd blocklog.Position
	Pool   blocklog.Extent
	// Born is when the receipt's file was made, which differs in a copy of it. It is 0 if the system does not say.
	Born    int64
	Doubted bool
	// Dropped is how many of the claims before Mark have been.
	Dropped    uint64
	Renumbered renumbering
	// Lost is not 0 while the store's is set. Orphaned is 1 once the log may have claims whose ancestors it has lost.
	Lost, Orphaned uint64
}

// renumbering says that the log still had all of its first Former claims when a rebuild lowered their positions, by Shift at most.
// It is kept until the caller has replaced the positions that it had saved.
type renumbering struct{ Former, Shift uint64 }

const receiptLag = time.Second

// receipts keeps the receipt's file: a receipt, big-endian, and its CRC-32. The file is overwritten in place, which takes no
// room. Its errors are passed over, since a receipt that is behind only proves less.
type receipts struct {
	// atOpen is the receipt that Open found, or nil if there was none or it was damaged.
	atOpen  *receipt
	damaged bool
	dirty   chan struct{}

	mu   sync.Mutex
	file disk.File // nil until Open has judged the store
	last receipt
}

func readReceipts(o *Options) *receipts {
	rs := &receipts{dirty: make(chan struct{}, 1)}
	if o.Receipt == "" {
		return rs
	}
	var r receipt
	content, _ := disk.ReadFile(o.FS, o.Receipt)
	if end := len(content) - crc32.Size; end > 0 && binary.BigEndian.Uint32(content[end:]) == crc32.ChecksumIEEE(content[:end]) {
		fields := make([]byte, binary.Size(r)) // those that a shorter one lacks are zero, and those of a longer one are no longer used
		copy(fields, content[:end])
		_, _ = binary.Decode(fields, binary.BigEndian, &r) // it is long enough
		rs.atOpen = &r
	}
	rs.damaged = rs.atOpen == nil && len(content) > 0
	return rs
}

func (r *receipt) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, r) // its size is fixed
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func (rs *receipts) read() receipt {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.last
}

func (rs *receipts) update(change func(*receipt)) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	before := rs.last
	change(&rs.last)
	if rs.last != before && rs.file != nil {
		_, _ = rs.file.WriteAt(rs.last.encode(), 0)
		signal(rs.dirty)
	}
}

func (rs *receipts) flush() {
	rs.mu.Lock()
	file := rs.file
	rs.mu.Unlock()
	if file != nil {
		_ = file.Sync()
	}
}

func (rs *receipts) keepFlushed(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-rs.dirty:
		}
		if pause.For(ctx, receiptLag) == nil {
			rs.flush()
		}
	}
}

func (rs *receipts) close() {
	rs.flush()
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.file != nil {
		_ = rs.file.Close()
		rs.file = nil
	}
}

// noteFlushed follows a flush that began once the log had an extent.
func (s *Store) noteFlushed(log *ledger.Extent) {
	s.receipts.update(func(r *receipt) {
		r.Pool = s.poolLog.Flushed()
		if log.Head.Claims > r.Mark.Claims || log.Head == r.Mark && log.Dropped > r.Dropped {
			r.Mark, r.LogEnd, r.Dropped = log.Head, log.End, log.Dropped
		}
	})
}

// notePoolShrinks comes before files of the pool are deleted.
func (s *Store) notePoolShrinks() {
	s.receipts.update(func(r *receipt) { r.Pool = s.poolLog.Flushed() })
	s.receipts.flush()
}

// unlessTorn reports only the damage that starts in what was flushed. A power cut may tear the rest, which was never acknowledged.
func (s *Store) unlessTorn(log *blocklog.Log, report func(problem string)) func(problem string, at blocklog.Position) {
	return func(problem string, at blocklog.Position) {
		if r := s.receipts.atOpen; r == nil || log == s.log && at < r.LogEnd || log == s.poolLog && at < r.Pool.To {
			report(problem)
		}
	}
}

// Holds reports whether the log still has all that it had at a position with this Stamp.
func (s *Store) Holds(position, stamp uint64) bool {
	_, found := s.Renumbered(position, stamp)
	return found || s.passes(position, stamp) || s.cannotPlace()
}

// cannotPlace reports whether Verify has rebuilt another release's index, with no receipt, from a sound log that has dropped claims.
// The rebuild numbers the rest afresh, so a position whose claim has expired cannot be told from one that was lost.
func (s *Store) cannotPlace() bool {
	return s.options.verifying && s.receipts.atOpen == nil && s.upgrade.sound.Load() && s.log.Serial() != 0
}

// passes is Holds, but takes nothing from the receipt.
func (s *Store) passes(position, stamp uint64) bool {
	if _, found := s.findAfterUpgrade(position, stamp); found {
		return true
	}
	now, err := s.Stamp(position)
	expired := errors.Is(err, ErrNoSuchPosition) && position < s.Head()
	return expired || err == nil && now == stamp
}

// renumberReceipt restates the receipt in the positions of a rebuilt index, which gives no numbers to dropped claims. It does so only
// if the log has as many claims as it had, and ends with the same one or has dropped that.
func (s *Store) renumberReceipt() error {
	r := s.receipts.atOpen
	return s.readLedger(func(l ledger.Reader) error {
		if r == nil || l.Dropped >= r.Dropped {
			return nil
		}
		mark, err := l.MarkBefore(r.LogEnd)
		shift := r.Dropped - l.Dropped
		if err == nil && mark.Claims+shift == r.Mark.Claims && (mark.Stamp == r.Mark.Stamp || r.LogEnd <= s.log.EndAtDrop()) {
			r.Renumbered = renumbering{max(r.Renumbered.Former, r.Mark.Claims), r.Renumbered.Shift + shift}
			r.Mark, r.Dropped = mark, l.Dropped
		}
		return err
	})
}

// logLoss compares a log that has been replayed with its receipt.
func (s *Store) logLoss() error {
	if r := s.receipts.atOpen; r != nil && !s.passes(r.Mark.Claims, uint64(r.Mark.Stamp)) {
		return errLogLost
	} else if s.receipts.damaged {
		return errReceiptDamaged
	}
	return nil
}

// openReceipt sets Doubt, and replaces the receipt by one of the store as it now is, if that has been flushed.
func (s *Store) openReceipt(flushed bool) {
	o, rs := &s.options, s.receipts
	s.doubt = errors.Join(s.logLoss(), s.poolLoss)
	lost, orphaned := s.lossAtOpen()
	rs.update(func(r *receipt) { r.Lost, r.Orphaned = bit(lost), bit(orphaned) })
	if o.Receipt == "" {
		return
	}
	file, err := o.FS.OpenFile(o.Receipt, true)
	if err != nil {
		o.Log.Warn("the store cannot note how far it has flushed", "cause", err)
		return
	}
	if r := rs.atOpen; r != nil && s.doubt == nil && r.Doubted {
		s.doubt = errDoubted
	} else if r != nil && s.doubt == nil && r.Born != disk.Born(file) {
		s.doubt = ErrCopied
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if !flushed && s.doubt == nil && rs.atOpen != nil && !s.upgrade.sound.Load() {
		rs.last = *rs.atOpen
	} else if rs.atOpen != nil {
		rs.last.Renumbered = rs.atOpen.Renumbered
	}
	rs.last.Doubted, rs.last.Lost, rs.last.Orphaned = s.doubt != nil, bit(lost), bit(orphaned)
	if rs.renew(o) == nil {
		_ = file.Close()
	} else {
		_ = rs.moveTo(file) // the disk has no room for another
	}
	_ = o.FS.SyncDir(filepath.Dir(o.Receipt))
}

// renew gives the receipt a new file, so that an earlier run's content is told even if it is written over that file. It needs mu.
func (rs *receipts) renew(o *Options) error {
	temporary := o.Receipt + ".tmp"
	file, err := o.FS.OpenFile(temporary, true)
	if err != nil {
		return err
	}
	if err = rs.moveTo(file); err == nil {
		err = o.FS.Rename(temporary, o.Receipt)
	}
	if err != nil {
		return errors.Join(err, file.Close(), o.FS.Remove(temporary))
	}
	return nil
}

// moveTo durably writes the receipt to a file, which takes the later ones too. It needs mu.
func (rs *receipts) moveTo(file disk.File) error {
	rs.file, rs.last.Born = file, disk.Born(file)
	content := rs.last.encode()
	_, err := file.WriteAt(content, 0)
	return errors.Join(err, file.Truncate(int64(len(content))), file.Sync())
}
