package manifest

import (
	"errors"
	"testing"
)

// holding has a node start with the records that were issued at some times, in their order of arrival.
func (s *scene) holding(issued ...uint64) *scene {
	s.start.Records = len(issued)
	s.start.Tally = func(upTo uint64, most int) (t Tally) {
		for _, at := range issued {
			if at <= upTo && t.Count < most {
				t = Tally{max(t.Newest, at), t.Count + 1, t.Sum + at*at}
			}
		}
		return t
	}
	return s
}

func TestNoOtherRecordMakesUpForALostOne(t *testing.T) {
	for _, c := range []struct {
		held []uint64
		want error
	}{
		{[]uint64{10, 20, 30, 40, 50}, nil},
		{[]uint64{10, 20, 30, 40, 50, 25, 60}, nil},
		{[]uint64{50, 10, 20, 30, 40}, nil},
		{[]uint64{10, 20, 30, 40, 60, 70}, ErrForgot},
		{[]uint64{10, 20, 25, 40, 50}, ErrForgot},
		{[]uint64{10, 20, 30, 40, 25, 35}, ErrForgot},
	} {
		s := restart().holding(10, 20, 30, 40, 50).after("then").holding(c.held...)
		for start := range 2 {
			if _, doubt := Judge(s.Found, s.start, s.store); !errors.Is(doubt, c.want) {
				t.Errorf("start %d with %v: %v", start, c.held, doubt)
			}
			s.after("then")
		}
		if err := s.CheckRecords(s.holding(10, 20, 30, 40, 50, 25, 60, 70).start); err != nil {
			t.Errorf("with %v, and then all: %v", c.held, err)
		}
	}
}
