package simulation

import (
	"fmt"
	"testing"
	"time"
)

// Every node hears every notice, so what they cost each must not grow with the lab or with their length.
func TestNoticesThatKeepChangingShareABudget(t *testing.T) {
	t.Parallel()
	const seconds, long, short, mostPerSecond = 20, 8000, 20, 80 << 10
	w := running(t, setup{})
	listener, brief := w.all[1], w.all[2]
	for _, n := range w.all {
		length := long
		if n == brief {
			length = short
		}
		n.input(func(time.Duration) {
			n.machine.SetNotice(func(now time.Time) string { return fmt.Sprintf("%*d", length, now.UnixMilli()) })
		})
	}
	notices := func() (heard map[string]string) {
		listener.input(func(time.Duration) { heard = listener.machine.Notices() })
		return heard
	}
	w.run(10 * time.Second)
	bytes, changes := 0, map[string]int{}
	for range 4 * seconds {
		before := notices()
		w.run(time.Second / 4)
		for name, notice := range notices() {
			if notice != before[name] {
				bytes += len(notice)
				changes[name]++
			}
		}
	}
	if bytes > mostPerSecond*seconds || len(changes) != w.nodes-1 || changes[brief.peer.Name] < seconds/2 {
		t.Errorf("%d bytes a second from %d of %d others, and %d changes of the short notice", bytes/seconds, len(changes), w.nodes-1, changes[brief.peer.Name])
	}
}
