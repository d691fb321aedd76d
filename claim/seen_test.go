package claim

import "testing"

func TestTheLongestListHasRoomForAllThatIsOlder(t *testing.T) {
	for _, origins := range []uint64{MaxSeenDates - 1, MaxSeenDates, MaxSeenDates + 1} {
		for _, first := range []uint64{0, 10} {
			var sightings []Sighting
			for i := range MaxSeenDates + origins {
				sightings = append(sightings, Sighting{OriginTag(1 + i), 1000 * (first + i)})
			}
			if !SeenOf(sightings).WithAllBefore(5).isValid() {
				t.Errorf("with %d origins from the date %d, it cannot be signed", origins, first)
			}
		}
	}
}
