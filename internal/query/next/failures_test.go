package next

import "testing"

func TestVerdictsOfFailure(t *testing.T) {
	for want, verdicts := range map[bool][]string{
		true: {
			"not-reproduced", "Not Reproduced", "not_reproducible", "unreproducible", "no-repro", "cannot-reproduce", "can't reproduce",
			"could-not-reproduce", "couldn't reproduce", "failed-to-reproduce", "not-reproduced:9f2c1e", "false-positive",
		},
		false: {"", "reported", "reproduced", "benign", "not-exploitable", "no-reprocessing", "not-false-positive"},
	} {
		for _, verdict := range verdicts {
			if isFailure(verdict) != want {
				t.Errorf("isFailure(%q) is %t", verdict, !want)
			}
		}
	}
}
