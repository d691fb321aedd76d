package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/manifest"
)

func TestARefillThatIsDatedAheadRefusesNoNewRequest(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	p.started = time.Now().Add(-time.Hour)
	err := p.Store.Manifest().Update(func(r *manifest.Record) { r.RefilledAt = time.Now().Add(24 * time.Hour).UnixMicro() })
	first := send(t, p, agent, asOf(time.Now().Add(-time.Minute), sighting))[0]
	retraction := send(t, p, agent, asOf(time.Now(), retractionOf(first.ID)))[0]
	again := send(t, p, agent, asOf(time.Now().Add(-2*time.Second), sighting))[0]
	if err = errors.Join(err, retraction.Err, again.Err); err != nil {
		t.Error(err)
	}
}
