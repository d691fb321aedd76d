package identity

import (
	"errors"
	"testing"
	"time"
)

// retire returns the retirement of a node by a lab that has some more records.
func (l madeLab) retire(name string, more ...[]byte) []byte {
	view := l.as(l.keys[0], more...).registry.View()
	l.authority.Follow(view)
	l.authority.EnrolBeside(view, l.keys[0].Name())
	return must(l.authority.Retire(name))
}

func TestNoSurvivorLinksWithTheFoundingThatRetiredIt(t *testing.T) {
	for _, with := range []madeWith{{}, {oldInit: true}} {
		authority := NewAuthority()
		lost, again := makeLab(authority, with, "a", "b", "c"), makeLab(authority, madeWith{ahead: time.Minute}, "a", "y", "z")
		restored := append(lost.records, again.retire("c", lost.records...))
		founder, survivor, unretired := again.as(again.keys[0], restored...), lost.as(lost.keys[2]), lost.as(lost.keys[1])
		wantApart := func(when string, from, to *TLS) {
			before := [...]*View{from.registry.View(), to.registry.View()}
			if err := dialBetween(t, from, to); !errors.Is(err, ErrOtherFounding) || before != [...]*View{from.registry.View(), to.registry.View()} {
				t.Errorf("%+v, %s: %v", with, when, err)
			}
		}
		wantApart("retired", survivor, founder)
		wantApart("not retired", unretired, founder)
		wantApart("dialled by a rehearsal", founder, survivor)
		wantApart("told of its retirement", lost.as(lost.keys[2], restored[len(restored)-1]), founder)
	}
}

func TestALiveLabsRetirementLetsInNoRehearsalsNodeOfThatName(t *testing.T) {
	authority := NewAuthority()
	live, rehearsal := makeLab(authority, madeWith{}, "a", "b", "c"), makeLab(authority, madeWith{}, "b", "y", "z")
	retired := live.retire("b")
	for _, key := range live.keys {
		if err := dialBetween(t, rehearsal.as(rehearsal.keys[0], live.records...), live.as(key, retired)); !errors.Is(err, ErrOtherFounding) {
			t.Errorf("%s: %v", key.Name(), err)
		}
		if view := live.as(key, retired).registry.View(); !view.apart(key.enrolment, rehearsal.keys[0].enrolment) {
			t.Errorf("%s would link", key.Name())
		}
	}
}
