package retention

import (
	"log/slog"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestANodeThatIsBehindAForcedDropKeepsClaimsForAnUndo(t *testing.T) {
	for grace, want := range map[time.Duration]bool{time.Hour: true, time.Second: false} {
		policy := identity.Policy{Retention: identity.Retention{Claims: 1, Grace: grace}, Issued: uint64(time.Now().Add(-time.Minute).UnixMicro())}
		collector := NewCollector(openStore(t, identitytest.NewLab(t).Registry()), func() identity.Policy { return policy }, slog.New(slog.DiscardHandler))
		before := collector.KeepsForUndo()
		collector.SetFront(Cut{Policy: policy.Issued, Horizon: second})
		if behind := collector.KeepsForUndo(); before || behind != want {
			t.Errorf("with a grace of %v, it gave %v before the lab's drop and %v after", grace, before, behind)
		}
	}
}
