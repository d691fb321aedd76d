package mesh

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestWavesMergeOnlyWhileTheIntakeIsBusyAndHasRoom(t *testing.T) {
	waveOf := func(lag time.Duration, payloadBytes int) *wire.Wave {
		return &wire.Wave{Lag: lag, Blocks: []claim.Block{{Payload: make([]byte, payloadBytes)}}}
	}
	var received []*wire.Wave
	proceed := make(chan struct{})
	in := newIntake(func(message wire.Message) {
		<-proceed
		received = append(received, message.(*wire.Wave))
	})
	first := waveOf(1, 1)
	if in.merge(first) {
		t.Fatal("an idle intake kept a wave that nothing would receive")
	}
	in.start(first)
	if !in.merge(waveOf(2, 2)) || !in.merge(waveOf(3, mostMergedBytes)) || in.merge(waveOf(4, 4)) {
		t.Error("a busy intake must take waves until it is full, and then no more")
	}
	close(proceed)
	in.wait()
	if len(received) != 2 || received[0] != first {
		t.Fatalf("received %d waves, want the first and a merged one", len(received))
	}
	var sizes []int
	for _, b := range received[1].Blocks {
		sizes = append(sizes, len(b.Payload))
	}
	if received[1].Lag != 3 || !slices.Equal(sizes, []int{2, mostMergedBytes}) {
		t.Errorf("the merged wave has lag %d and blocks of %v", received[1].Lag, sizes)
	}
	if in.merge(waveOf(5, 5)) {
		t.Error("the intake kept a wave after it had ended")
	}
}

func TestTheIntakeKeepsOrderAndHoldsFewFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent, received []wire.Message
		proceed := make(chan struct{})
		in := newIntake(func(message wire.Message) {
			<-proceed
			received = append(received, message)
		})
		taken := make(chan struct{}, 10)
		for range cap(taken) {
			sent = append(sent, new(wire.Supply))
		}
		go func() {
			for _, message := range sent {
				in.start(message)
				taken <- struct{}{}
			}
		}()
		if synctest.Wait(); len(taken) != 1+mostWaiting {
			t.Errorf("it took %d frames while the first was being received", len(taken))
		}
		if in.merge(new(wire.Wave)) {
			t.Error("a wave was merged in place of other frames")
		}
		close(proceed)
		synctest.Wait()
		if in.wait(); !slices.Equal(received, sent) {
			t.Errorf("%d frames were received, or not in order", len(received))
		}
	})
}
