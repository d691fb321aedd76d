package mesh

import (
	"slices"
	"testing"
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
	in := &intake{receive: func(message wire.Message) {
		<-proceed
		received = append(received, message.(*wire.Wave))
	}}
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
