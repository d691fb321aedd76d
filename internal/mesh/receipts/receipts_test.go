package receipts

import (
	"testing"
	"time"
)

func TestAnEarlierWatermarkNeverPassesAReceiptHoweverClocksRun(t *testing.T) {
	const now, age = time.Hour, 3 * time.Second
	for _, its := range []time.Duration{9, 10, 11} {
		for _, others := range []time.Duration{9, 10, 11} {
			r := receipt{born: now - age*its/10}
			earlier, later := now-(age+time.Millisecond)*others/10, now-age/2*others/10
			if r.precedes(earlier, now) || !r.precedes(later, now) {
				t.Errorf("wrong with clocks at %d and %d tenths of the true rate", its, others)
			}
		}
	}
}
