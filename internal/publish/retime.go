package publish

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/disk"
)

// A default time may have been read from this machine's clock while that was wrong. Whether it was can only be guessed, and
// the guess changes as a request grows older or the clock is put right. So a time that an earlier attempt was given stands.

// Timing is how a draft's At came from the default time that its agent gave.
type Timing struct {
	Given uint64
	// Error is how far the machine's clock is ahead, in whole seconds, if it is wrong.
	Error time.Duration
}

// corrections are the latest that were made to times. They are kept on disk, since a restart can change the guess too.
type corrections struct {
	path string
	read sync.Once
	mu   sync.Mutex
	made []correction
}

// A correction covers all the given times that it was made to, and some more, so that it is seldom written.
type correction struct {
	By       time.Duration
	From, To uint64
}

const correctionsFile, mostCorrections, correctionMargin = "corrections", 64, uint64(time.Hour / time.Microsecond)

func (c correction) covers(given uint64) bool { return c.From <= given && given <= c.To }

// otherTimes notes a draft's correction, and returns the other times that an earlier attempt of it may have been given.
func (c *corrections) otherTimes(r *Draft) (times []uint64, err error) {
	c.read.Do(func() { // without the file there are none, which is the best that is known
		data, _ := disk.ReadFile(disk.OS, c.path)
		_ = json.Unmarshal(data, &c.made)
	})
	given := r.Timing.Given
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.At != given {
		times, err = append(times, given), c.note(r.Timing.Error, given)
	} else if r.Timing.Error != 0 {
		times = append(times, given-uint64(r.Timing.Error.Microseconds()))
	}
	for _, made := range c.made {
		if at := given - uint64(made.By.Microseconds()); at != r.At && made.covers(given) && !slices.Contains(times, at) {
			times = append(times, at)
		}
	}
	return times, err
}

func (c *corrections) note(by time.Duration, given uint64) error {
	next := correction{by, given - min(given, correctionMargin), given + correctionMargin}
	made := slices.Clone(c.made)
	if i := slices.IndexFunc(made, func(old correction) bool { return old.By == by }); i >= 0 && made[i].covers(given) {
		return nil
	} else if i >= 0 {
		next.From, next.To = min(next.From, made[i].From), max(next.To, made[i].To)
		made = slices.Delete(made, i, i+1)
	}
	made = slices.Insert(made[:min(len(made), mostCorrections-1)], 0, next)
	data, err := json.Marshal(made)
	if err == nil {
		err = disk.WriteAtomic(disk.OS, c.path, data)
	}
	if err == nil {
		c.made = made
	}
	return err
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
