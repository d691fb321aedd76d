package identity

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// madeLab is two founders and a node that was enrolled afterwards.
type madeLab struct {
	authority *Authority
	keys      []*NodeKey
	records   [][]byte
}

// madeWith says how a lab is made.
type madeWith struct {
	// oldInit and oldEnrol stand for commands of a release that gave foundings no number.
	oldInit, oldEnrol bool
	// ahead is how fast the clock of `cluster init` is.
	ahead time.Duration
}

func makeLab(authority *Authority, with madeWith, names ...string) madeLab {
	founding := authority.Founding()
	founding.lastIssued = uint64(time.Now().Add(with.ahead).UnixMicro())
	if with.oldInit {
		founding.foundingID = 0
	}
	l := madeLab{authority: &Authority{key: authority.key}}
	l.keys = []*NodeKey{must(founding.EnrolNode(names[0])), must(founding.EnrolNode(names[1]))}
	l.authority.Follow(newView([]*record{l.keys[0].enrolment, l.keys[1].enrolment}))
	if with.oldEnrol {
		l.authority.foundingID = 0
	}
	l.keys = append(l.keys, must(l.authority.EnrolNode(names[2])))
	for _, key := range l.keys {
		l.records = append(l.records, key.Record(), must(key.Address(key.Name()+":7401", key.Name())))
	}
	return l
}

// as returns the settings of a node that has the lab's records, and some more.
func (l madeLab) as(key *NodeKey, more ...[]byte) *TLS {
	registry := NewRegistry(l.authority.Public())
	must(registry.Add(slices.Concat(l.records, more, [][]byte{key.Record()})...))
	return must(NewTLS(registry, key))
}

func dialBetween(t *testing.T, from, to *TLS) error {
	_, clientErr, serverErr := handshake(t, from.Client(to.self.Name()), to.Server())
	return errors.Join(clientErr, serverErr)
}

func TestTwoFoundingsNeverLink(t *testing.T) {
	for name, with := range map[string][2]madeWith{
		"right clocks":                     {{}, {ahead: time.Minute}},
		"the later has the slower clock":   {{ahead: time.Hour}, {}},
		"the live lab has no number":       {{oldInit: true, ahead: time.Hour}, {}},
		"the rehearsal has no number":      {{ahead: time.Hour}, {oldInit: true}},
		"an older command has added nodes": {{oldEnrol: true}, {oldEnrol: true, ahead: time.Minute}},
	} {
		t.Run(name, func(t *testing.T) {
			authority := NewAuthority()
			live, rehearsal := makeLab(authority, with[0], "a", "b", "c"), makeLab(authority, with[1], "x", "y", "z")
			if with[0].ahead < with[1].ahead { // or a restore would refuse the name
				rehearsal = makeLab(authority, with[1], "a", "y", "z")
			}
			for i := range live.keys {
				for j := range rehearsal.keys {
					old, made := live.as(live.keys[i]), rehearsal.as(rehearsal.keys[j], live.records...)
					before := old.registry.View()
					for _, err := range []error{dialBetween(t, old, made), dialBetween(t, made, old)} {
						if !errors.Is(err, ErrOtherFounding) || old.registry.View() != before {
							t.Errorf("live %s and %s of the rehearsal: %v", old.self.Name(), made.self.Name(), err)
						}
					}
					err := errors.Join(dialBetween(t, old, live.as(live.keys[j])), dialBetween(t, made, rehearsal.as(rehearsal.keys[i])),
						dialBetween(t, made, rehearsal.as(rehearsal.keys[i], live.records...)))
					if err != nil {
						t.Errorf("within one founding: %v", err)
					}
				}
			}
		})
	}
}

func TestALabWithNoNumberRefusesTheFoundersOfALaterOne(t *testing.T) {
	authority := NewAuthority()
	live := makeLab(authority, madeWith{oldInit: true}, "a", "b", "c")
	rehearsal := makeLab(authority, madeWith{oldInit: true, ahead: time.Minute}, "a", "y", "z")
	for _, key := range live.keys {
		old, made := live.as(key), rehearsal.as(rehearsal.keys[1], live.records...)
		before := old.registry.View()
		for _, err := range []error{dialBetween(t, old, made), dialBetween(t, made, old)} {
			if !errors.Is(err, ErrNotAdmitted) || old.registry.View() != before {
				t.Errorf("live %s: %v", key.Name(), err)
			}
		}
	}
}

func TestANewKeyBelongsToTheFoundingOfTheNodeThatWasAsked(t *testing.T) {
	authority := NewAuthority()
	lost, again := makeLab(authority, madeWith{ahead: time.Hour}, "a", "b", "c"), makeLab(authority, madeWith{}, "x", "y", "z")
	founder := again.as(again.keys[0], lost.records...)
	authority.Follow(founder.registry.View())
	authority.EnrolBeside(founder.registry.View(), "x")
	if err := dialBetween(t, again.as(must(authority.EnrolNode("b")), lost.records...), founder); err != nil {
		t.Error(err)
	}
}

// 0.3.0 let such a machine in with its old key, and had it sign no new address.
func TestASurvivorThatAnEarlierReleaseLetInStaysIn(t *testing.T) {
	authority := NewAuthority()
	lost := makeLab(authority, madeWith{oldInit: true}, "a", "b", "c")
	again := makeLab(authority, madeWith{oldInit: true, ahead: time.Minute}, "a", "y", "z")
	for _, key := range lost.keys[1:] {
		survivor, founder := again.as(key, lost.records...), again.as(again.keys[0], lost.records...)
		if err := errors.Join(dialBetween(t, survivor, founder), dialBetween(t, founder, survivor)); err != nil {
			t.Errorf("%s: %v", key.Name(), err)
		}
	}
}

func TestAnOldBundleDialsANodeThatWasRevokedAndEnrolledAgain(t *testing.T) {
	for _, with := range []madeWith{{}, {oldInit: true}} {
		lab := makeLab(NewAuthority(), with, "a", "b", "c")
		revocation := must(lab.authority.RevokeNode("b"))
		if err := dialBetween(t, lab.as(lab.keys[0]), lab.as(must(lab.authority.EnrolNode("b")), revocation)); err != nil {
			t.Errorf("%+v: %v", with, err)
		}
	}
}

func TestASlotsBundleStillJoinsALabThatAnEarlierReleaseMadeAgain(t *testing.T) {
	authority := NewAuthority()
	lost := makeLab(authority, madeWith{oldInit: true}, "a", "b", "c")
	slot := must(lost.authority.enrolNode(statement{Name: "slot", Ephemeral: true}))
	again := makeLab(authority, madeWith{oldInit: true, ahead: time.Minute}, "a", "y", "z")
	if err := dialBetween(t, lost.as(slot), again.as(again.keys[0], append(lost.records, slot.Record())...)); err != nil {
		t.Error(err)
	}
}
