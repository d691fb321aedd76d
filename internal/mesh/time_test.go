package mesh

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStallInAnInputMovesNeitherClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clock{start: time.Now()}
		now := c.advance()
		zero := c.wall().Add(-now)
		time.Sleep(20 * time.Second)
		if stalled := c.wall().Add(-now); !stalled.Equal(zero) {
			t.Errorf("the wall clock seems to have gained %v", stalled.Sub(zero))
		}
		if next := c.advance(); !c.wall().Add(-next).Equal(zero) {
			t.Errorf("at the next input it is out by %v", c.wall().Add(-next).Sub(zero))
		}
	})
}
