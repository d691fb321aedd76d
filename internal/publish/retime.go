package publish

import (
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/manifest"
)

// A default time may have been read from this machine's clock while that was wrong. Whether it was can only be guessed, and
// the guess changes as a request grows older or the clock is put right. So a time that an earlier attempt was given stands.

// Timing is how a draft's At came from the default time that its agent gave.
type Timing struct {
	Given uint64
	// Error is how far the machine's clock is ahead, in whole seconds, if it is wrong.
	Error time.Duration
}

// corrections are the latest that were made to times. They are kept in the manifest, since a restart can change the guess too.
type corrections struct {
	kept *manifest.Manifest
	mu   sync.Mutex
}

// A correction covers all the given times that it was made to, and correctionMargin more, so that it is seldom written.
const mostCorrections, correctionMargin = 64, uint64(time.Hour / time.Microsecond)

func covers(c manifest.Correction, given uint64) bool { return c.From <= given && given <= c.To }

// otherTimes notes a draft's correction, and returns the other times that an earlier attempt of it may have been given.
func (c *corrections) otherTimes(r *Draft) (times []uint64, err error) {
	given := r.Timing.Given
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.At != given {
		times, err = append(times, given), c.note(r.Timing.Error, given)
	} else if r.Timing.Error != 0 {
		times = append(times, given-uint64(r.Timing.Error.Microseconds()))
	}
	for _, made := range c.kept.Record().Corrections {
		if at := given - uint64(made.By.Microseconds()); at != r.At && covers(made, given) && !slices.Contains(times, at) {
			times = append(times, at)
		}
	}
	return times, err
}

func (c *corrections) note(by time.Duration, given uint64) error {
	next := manifest.Correction{By: by, From: given - min(given, correctionMargin), To: given + correctionMargin}
	made := slices.Clone(c.kept.Record().Corrections)
	if i := slices.IndexFunc(made, func(old manifest.Correction) bool { return old.By == by }); i >= 0 && covers(made[i], given) {
		return nil
	} else if i >= 0 {
		next.From, next.To = min(next.From, made[i].From), max(next.To, made[i].To)
		made = slices.Delete(made, i, i+1)
	}
	made = slices.Insert(made[:min(len(made), mostCorrections-1)], 0, next)
	return c.kept.Update(func(r *manifest.Record) { r.Corrections = made })
}

// retime gives a draft the time of an earlier attempt, if there was one.
func (s *sealer) retime(r *Draft) error {
	if r.Timing == nil {
		return nil
	}
	times, err := s.corrections.otherTimes(r)
	if err != nil {
		return err
	}
	for _, at := range times {
		var p Outcome
		attempt := *r
		attempt.At = at
		if s.sign(&p, &attempt) != nil {
			continue
		}
		made, err := s.wasMade(&p, &attempt)
		if !made && err == nil {
			made, err = s.wasMadeOlder(&p, &attempt)
		}
		if made || err != nil {
			r.At = at
			return err
		}
	}
	return nil
}

// wasMade reports whether a request that is signed with no After is under way, pending or accepted.
func (s *sealer) wasMade(p *Outcome, r *Draft) (made bool, err error) {
	s.underway.mu.Lock()
	made = s.underway.requests[p.ID] != nil
	s.underway.mu.Unlock()
	var clocks []uint64
	if !made && r.hasSide(p) {
		clocks, _, err = s.timesToPass(p, r)
	}
	if !made && err == nil && r.Dated && r.Run != "" { // it may have followed a tie
		clocks = append(clocks, p.ID.Clock())
	}
	if !made && err == nil {
		_, made, err = s.earlierAttempt(p, r, clocks)
	}
	return made, err
}
