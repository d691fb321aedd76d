package pasted

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

var (
	findingID = strings.Repeat("ab", 32)
	claimID   = "000664521b583f3c-" + findingID
)

func TestIDsAsTheyArePasted(t *testing.T) {
	for want, wantSort := range map[string]Sort{claimID: Claim, findingID: Finding} {
		for _, text := range []string{want, " " + want + "\r\n", "\u00a0" + want, `"` + want + `"`, "`" + want + "`", strings.ToUpper(want)} {
			if id, sort, err := ID(text); id != want || sort != wantSort || err != nil {
				t.Errorf("%q gave %q, %v, %v", text, id, sort, err)
			}
		}
	}
}

func TestClaimIDsNameWhatWasGivenInstead(t *testing.T) {
	if ids, err := ClaimIDs(claimID+" ", " "+claimID); err != nil || !slices.Equal(ids, []string{claimID, claimID}) {
		t.Errorf("got %q, %v", ids, err)
	}
	for text, is := range map[string]Sort{findingID: Finding, claimID[:40]: Neither, claimID + "0": Neither, "CVE-1": Neither, "": Neither} {
		_, err := ClaimIDs(claimID, text)
		if wrong, ok := errors.AsType[*SortError](err); !ok || wrong.Is != is || !strings.Contains(err.Error(), text) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
