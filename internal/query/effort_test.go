package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// On two cores an agent has one turn, so the pages that it asks for at once are made one after another.
func TestSlowPagesThatQueueEndBeforeTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		for page := range 16 {
			began, work := time.Now(), newEffort(ctx)
			for !work.spent() {
				time.Sleep(time.Millisecond)
			}
			if took := time.Since(began); ctx.Err() != nil || work.examined < 50 || page == 0 && took < mostPageTime {
				t.Fatalf("page %d looked at %d claims in %v: %v", page, work.examined, took, ctx.Err())
			}
		}
	})
}
