package traffic

import "math"

// A usual day is 40% observations, 42% relays and 18% derivations. Each constant is where
// a share ends in a draw from 0 to 1. The observations after newEnd repeat a recent finding.
const newEnd, observeEnd, relayEnd = 0.34, 0.40, 0.82

// A summary is a derivation with leastSummary parents, and up to summarySpread more.
const leastSummary, summarySpread = 32, 224

// logUniform turns a draw from 0 to 1 into a number below n. Each doubling above floor is as likely as the one before.
func logUniform(draw float64, floor, n int) int {
	return min(n-1, int(float64(floor)*(math.Pow(1+float64(n)/float64(floor), draw)-1)))
}

// citedAge turns a draw into how many claims back a citation goes, of reach at most. Most are
// seconds old. Of 200 million, two in five are over a million claims old.
func citedAge(draw float64, reach int) int { return logUniform(draw, 200, reach) }

// usualParents turns an exponential draw with a mean of 1 into a derivation's number of parents.
func usualParents(draw float64) int { return 1 + int(2*draw) }
