package identity_test

import (
	"math"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestTheLongestGraceCanBeAddedToATime(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	lab := identitytest.NewLab(t)
	lab.Retain(identity.Retention{Claims: 1, Step: time.Second, Grace: math.MaxInt64})
	if due := time.Hour + lab.Registry().Policy().Delay(); due < century {
		t.Errorf("the policy is due after %v", due)
	}
}
