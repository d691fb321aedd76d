package crashlog

import (
	"strings"
	"testing"
)

func TestAShortenedCopyHasNoOtherSetting(t *testing.T) {
	whole := Setting{Lines: []string{"12", "34", "56"}}
	for lines, want := range map[string]bool{"12 34 56": false, "12 34 5": false, "12 3": false, "12 56": false, "": false, "13 34 56": true, "12 34 57": true} {
		if other := (Setting{Lines: strings.Fields(lines)}); whole.Differs(other) != want || other.Differs(whole) != want {
			t.Errorf("%q differs: %v", lines, !want)
		}
	}
}
