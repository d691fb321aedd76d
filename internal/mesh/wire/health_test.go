package wire

import (
	"slices"
	"testing"
)

func TestAReportOfOnlyUnknownFieldsIsRefused(t *testing.T) {
	const unknownField = 15<<3 | 2
	c := &codec{decoding: true, buf: slices.Concat([]byte{3<<3 | 2, 34, 1, 32, unknownField, 30}, make([]byte, 30))}
	var health Health
	if health.fields(c); c.err == nil {
		t.Errorf("it reads as %+v, which no peer would take", health)
	}
}
