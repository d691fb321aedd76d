package pasted

import (
	"testing"
	"time"
)

func TestDurations(t *testing.T) {
	for text, want := range map[string]time.Duration{"90s": 90 * time.Second, "7d": 168 * time.Hour, "1d12h": 36 * time.Hour, "0": 0} {
		if got, err := Duration(text); got != want || err != nil {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "7", "d", "7days", "1.5d", "-1d", "1h1d", "999999d"} {
		if got, err := Duration(text); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
}
