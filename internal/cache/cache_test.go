package cache

import (
	"maps"
	"testing"
)

func TestAFullMapStartsAgain(t *testing.T) {
	var m Map[int, int]
	for key, want := range []Map[int, int]{{0: 10}, {0: 10, 1: 11}, {2: 12}, {2: 12, 3: 13}} {
		m.Put(key, 10+key, 2)
		if !maps.Equal(m, want) {
			t.Errorf("after key %d it holds %v, not %v", key, m, want)
		}
	}
}
