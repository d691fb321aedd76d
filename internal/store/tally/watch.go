package tally

import (
	"context"
	"encoding/binary"
	"errors"

	"tallowreach.example/echomem/internal/store/ledger"
)

// WatchEvent says that a finding meets a threshold, or no longer does.
type WatchEvent struct {
	EventID string
	Finding Finding
	Fell    bool
}

// Watch reports each finding once as it comes to meet a threshold, and once if a revocation takes it below.
type Watch struct {
	store     *Queries
	threshold Threshold
	at        watchPosition
}

// watchPosition says what the reader has been told: which findings meet the
// threshold among the claims up to mark, heeding so many revocations. While a
// scan is under way, that is true only of the findings before key; the rest
// are as they were before the scan.
type watchPosition struct {
	ledger.Mark
	revocations uint64
	scan        scanKind
	before      uint64 // the revocations heeded before a scanOfFalls
	key         []byte
}

type scanKind byte

const (
	noScan scanKind = iota
	scanOfStanding
	scanOfFalls
)

const watchHeaderSize = 1 + 8 + 8

func (p *watchPosition) token() string {
	b := binary.BigEndian.AppendUint64([]byte{byte(p.scan)}, p.revocations)
	return token(p.Mark, append(binary.BigEndian.AppendUint64(b, p.before), p.key...))
}

func (v view) parseWatchPosition(token string) (watchPosition, error) {
	m, b, err := v.parseToken(token)
	if err != nil {
		return watchPosition{}, err
	}
	if len(b) < watchHeaderSize || scanKind(b[0]) > scanOfFalls {
		return watchPosition{}, ErrBadCursor
	}
	return watchPosition{
		Mark: m, scan: scanKind(b[0]), key: b[watchHeaderSize:],
		revocations: binary.BigEndian.Uint64(b[1:]), before: binary.BigEndian.Uint64(b[9:]),
	}, nil
}

// Watch starts a watch after an event or, for "", with the findings that meet
// the threshold now. An event of a history that the store does not have is ErrGone.
func (s *Queries) Watch(t Threshold, lastEventID string) (*Watch, error) {
	w := &Watch{store: s, threshold: t}
	err := s.read(func(v view) (err error) {
		if lastEventID == "" {
			w.at = watchPosition{Mark: v.Head, revocations: v.asOf, scan: scanOfStanding}
		} else if w.at, err = v.parseWatchPosition(lastEventID); err == nil && w.at.revocations > v.asOf {
			err = ErrGone
		}
		return err
	})
	return w, err
}

// Position returns the event id from which a watch would go on as this one will.
func (w *Watch) Position() string { return w.at.token() }

// watchBatchBytes ends a batch of events early, because the caller holds it for as long as its reader takes.
const watchBatchBytes = 64 << 10

// Next waits for some events, and returns them.
func (w *Watch) Next(ctx context.Context) (events []WatchEvent, err error) {
	err = w.store.await(ctx, func(v view) (p progress, err error) {
		if w.at.scan == noScan && w.at.revocations != v.asOf {
			w.at.scan, w.at.before, w.at.revocations = scanOfFalls, w.at.revocations, v.asOf
		}
		v.asOf = w.at.revocations
		switch {
		case w.at.scan != noScan:
			events, err = w.scanSome(v)
		case w.at.Claims < v.Head.Claims:
			events, err = w.followSome(v)
		default:
			return idle, nil
		}
		if len(events) == 0 {
			return advanced, err
		}
		return produced, err
	})
	if err != nil {
		return nil, err
	}
	return events, nil
}

// scanSome goes on through the findings that could meet the threshold. An event
// is held back until the next finding is known, since its id names that one.
func (w *Watch) scanSome(v view) (events []WatchEvent, err error) {
	candidates := v.candidates(w.threshold, w.at.Claims)
	var event *WatchEvent
	examined, bytes := 0, 0
	flush := func() {
		if event != nil {
			event.EventID, bytes = w.Position(), bytes+event.Finding.size()
			events, event = append(events, *event), nil
		}
	}
	finished := true
	scanErr := candidates(w.at.key, func(key []byte, finding uint64) bool {
		w.at.key = append(w.at.key[:0:0], key...)
		flush()
		if examined++; examined > readStep || bytes > watchBatchBytes {
			finished = false
			return false
		}
		event, err = w.examine(v, finding)
		return err == nil
	})
	if err = errors.Join(err, scanErr); err == nil && finished {
		w.at.scan, w.at.before, w.at.key = noScan, 0, nil
		flush()
	}
	return events, err
}

// examine returns the event, if any, that the present scan owes for a finding.
func (w *Watch) examine(v view, finding uint64) (*WatchEvent, error) {
	f, ok, err := v.numbers(finding, w.at.Claims)
	falling := w.at.scan == scanOfFalls
	if !ok || err != nil || f.meets(w.threshold) == falling {
		return nil, err
	}
	if falling {
		earlier := v
		earlier.asOf = w.at.before
		if was, _, err := earlier.numbers(finding, w.at.Claims); err != nil || !was.meets(w.threshold) {
			return nil, err
		}
	}
	err = v.describe(&f, finding)
	return &WatchEvent{Finding: f, Fell: falling}, err
}

// followSome goes on through the claims, looking for those that lift a finding to the threshold.
func (w *Watch) followSome(v view) (events []WatchEvent, err error) {
	end := w.at.Claims + min(v.Head.Claims-w.at.Claims, readStep)
	for seq, bytes := w.at.Claims, 0; seq < end && bytes <= watchBatchBytes; seq++ {
		finding, lifted, err := w.lifts(v, seq)
		if err != nil {
			return nil, err
		}
		if !lifted && seq+1 < end {
			continue
		}
		c, err := v.Brief(seq)
		if w.at.Mark = (ledger.Mark{Claims: seq + 1, Stamp: c.Stamp}); err != nil || !lifted {
			return events, err
		}
		f, _, err := v.numbers(finding, v.Head.Claims)
		if err = errors.Join(err, v.describe(&f, finding)); err != nil {
			return nil, err
		}
		events, bytes = append(events, WatchEvent{EventID: w.Position(), Finding: f}), bytes+f.size()
	}
	return events, nil
}

// lifts reports whether a claim is the one by which its finding came to meet the threshold.
func (w *Watch) lifts(v view, seq uint64) (finding uint64, lifted bool, err error) {
	r, err := v.ix.row(seq)
	first := r.finding == seq
	if err != nil || r.relay || !first && r.note == 0 {
		return 0, false, err
	}
	meets := func(ref noteRef) (bool, change, error) {
		c, err := v.ix.change(r.finding, ref)
		if err != nil {
			return false, c, err
		}
		f, err := v.countStanding(c.standing)
		return f.meets(w.threshold), c, err
	}
	after, c, err := meets(r.note)
	if err != nil || !after || first {
		return r.finding, after, err
	}
	before, _, err := meets(c.previous)
	return r.finding, !before, err
}
