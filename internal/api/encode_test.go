package api

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallowreach.example/echomem/client"
)

// The fields are drawn by reflection, so one that is added to client.Claim alone fails this.
func TestAClaimIsSpeltAsByReflection(t *testing.T) {
	kinds := map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[time.Time](): rapid.OneOf(rapid.Just(time.Time{}), rapid.Map(rapid.Uint64Max(1<<57), timeOf)).AsAny(),
		reflect.TypeFor[*float64]():  rapid.Ptr(rapid.Map(rapid.IntRange(0, 10_000), func(n int) float64 { return float64(n) / 10_000 }), true).AsAny(),
	}
	rapid.Check(t, func(t *rapid.T) {
		c := rapid.MakeCustom[client.Claim](rapid.MakeConfig{Types: kinds}).Draw(t, "claim")
		var want strings.Builder
		if err := writeJSON(&want, &c); err != nil || string(appendClaim(nil, &c)) != want.String() {
			t.Fatalf("got %s, want %s, %v", appendClaim(nil, &c), &want, err)
		}
	})
}
