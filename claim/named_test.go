package claim

import (
	"slices"
	"testing"
)

func TestNamesAreInOrderAndOnlyBesideDates(t *testing.T) {
	named := NamedOf(9, []ShortID{3, 1, 3})
	if ids := slices.Collect(named.IDs); named.From() != 9 || !slices.Equal(ids, []ShortID{1, 3}) {
		t.Errorf("got %v from %d", ids, named.From())
	}
	tooMany := make([]ShortID, MaxNamed+1)
	for i := range tooMany {
		tooMany[i] = ShortID(i)
	}
	claims := vectorClaims(t)
	resolve := claims[len(claims)-1]
	for what, c := range map[string]struct {
		seen  Seen
		named Named
		valid bool
	}{
		"the most":     {resolve.Seen, NamedOf(0, tooMany[1:]), true},
		"too many":     {resolve.Seen, NamedOf(0, tooMany), false},
		"no dates":     {"", named, false},
		"half a name":  {resolve.Seen, named[:len(named)-4], false},
		"a name twice": {resolve.Seen, named + named[len(named)-namedItemSize:], false},
	} {
		resolve.Seen, resolve.Named = c.seen, c.named
		if _, _, err := Seal(resolve, nil); (err == nil) != c.valid {
			t.Errorf("%s: %v", what, err)
		}
	}
}
