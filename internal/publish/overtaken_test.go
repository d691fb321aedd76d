package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

func TestARefusedRetryIsTheLostClaimOnceItsTimeIsSentAsAt(t *testing.T) {
	before, agent := newPublisher(t, fullPeer{})
	first, second := asOf(time.Now().Add(-3*time.Minute), sighting), asOf(time.Now().Add(-2*time.Minute), sighting)
	lost := send(t, before, agent, first, second)[1]

	s, err := store.Open(store.Options{FS: disktest.New(), Dir: "/data", Signers: before.Registry})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	config := before.Config
	config.Store, config.Queries = s, query.New(s)
	refilled := New(config)
	spread := send(t, refilled, agent, first)[0]
	err = s.Manifest().Update(func(r *manifest.Record) { r.RefilledAt = time.Now().Add(-time.Minute).UnixMicro() })
	if err = errors.Join(err, lost.Err, send(t, refilled, agent, asOf(time.Now(), retractionOf(spread.ID)))[0].Err); err != nil {
		t.Fatal(err)
	}
	if retry := send(t, refilled, agent, second)[0]; !errors.Is(retry.Err, ErrOvertaken) {
		t.Fatalf("the retry gave %v", retry.Err)
	}
	if again := send(t, refilled, agent, Draft{Claim: second.Claim, Dated: true})[0]; again.Err != nil || again.ID != lost.ID {
		t.Errorf("with its time as at, it gave %v, %v, and the lost claim was %v", again.ID, again.Err, lost.ID)
	}
}
