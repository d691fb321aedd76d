package identity_test

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func bounded(claims, total uint64, witnesses uint32, reach bool) identity.Retention {
	return identity.Retention{Claims: claims, Step: time.Hour, Bound: identity.Bound{Total: total, Witnesses: witnesses, Reach: reach}}
}

func TestABoundThatIsNotGivenIsThatOfTheLatestPolicy(t *testing.T) {
	for name, c := range map[string]struct {
		given, want identity.Retention
		unset       identity.Unset
	}{
		"none":        {bounded(20, 0, 0, false), bounded(20, 100, 3, true), 0},
		"a total":     {bounded(20, 50, 0, false), bounded(20, 50, 3, true), identity.GivesTotal},
		"no total":    {bounded(20, 0, 0, false), bounded(20, 0, 0, true), identity.GivesTotal},
		"no reach":    {bounded(20, 0, 0, false), bounded(20, 100, 3, false), identity.GivesReach},
		"more claims": {bounded(70, 0, 0, false), bounded(70, 140, 3, true), 0},
	} {
		lab := identitytest.NewLab(t)
		whole := lab.Registry()
		missed := lab.Retain(bounded(10, 100, 3, true))
		last, err := lab.Authority.Amend(identity.Policy{}, c.given, c.unset)
		if got := addEach(t, whole, missed, last).Policy().Retention; err != nil || got != c.want {
			t.Errorf("%s: the policy is %+v (error: %v)", name, got, err)
		}
		var fields map[int]any
		_, err = cbor.UnmarshalFirst(last, &fields)
		if err != nil || (fields[29] != nil) != (c.unset != 0) {
			t.Errorf("%s: the record has %v for a bound (error: %v)", name, fields[29], err)
		}
	}
}

func TestWhichBoundsKeepMore(t *testing.T) {
	for next, want := range map[identity.Retention]bool{
		bounded(10, 0, 0, true): true, bounded(10, 101, 3, true): true, bounded(10, 100, 4, true): true,
		bounded(10, 99, 2, true): false, bounded(10, 100, 3, false): false,
	} {
		if next.KeepsMoreThan(bounded(10, 100, 3, true)) != want {
			t.Errorf("%+v keeps more: %v", next, !want)
		}
	}
}
