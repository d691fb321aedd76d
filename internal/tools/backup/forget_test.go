package backup

import (
	"testing"
	"time"
)

func TestAWrongClockNeitherStopsNorHurriesForgetting(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		// runs has the day of each by its own clock, and by the lab's.
		runs      [][2]time.Duration
		forgotten int
		fails     bool
	}{
		"one run was ahead":     {[][2]time.Duration{{-90, -90}, {3650, -85}, {-80, -80}, {-60, -60}, {-1, -1}}, 3, false},
		"so was its lab":        {[][2]time.Duration{{-90, -90}, {3650, 3650}, {-80, -80}, {-60, -60}, {-1, -1}}, 3, false},
		"it was behind":         {[][2]time.Duration{{-62, -2}, {-61, -1}, {0, 0}}, 0, false},
		"this machine is ahead": {[][2]time.Duration{{-102, -102}, {-101, -101}, {-1, -100}}, 0, true},
	} {
		folder, now := NewFolder(t.TempDir(), func(file string, cause error) { t.Error(file, cause) }), time.Now()
		err := folder.claimFor("0123456789abcdef")
		for i := 0; i < len(c.runs) && err == nil; i++ {
			earlier, _ := folder.list(snapshots)
			_, err = folder.commit(&snapshot{Version: snapshotVersion, Time: now.Add(c.runs[i][0] * day).UnixMicro(), LabTime: now.Add(c.runs[i][1] * day).UnixMicro()}, earlier)
		}
		if err != nil {
			t.Fatal(err)
		}
		if gone, err := folder.Forget(t.Context(), now.Add(-30*day)); gone.Snapshots != c.forgotten || (err != nil) != c.fails {
			t.Errorf("%s: it forgot %+v: %v", name, gone, err)
		}
	}
}
