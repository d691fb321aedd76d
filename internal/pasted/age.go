package pasted

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Duration reads a length of time as Go writes one, which may also start with days of 24 hours: 90s, 1h30m, 7d or 1d12h.
func Duration(text string) (time.Duration, error) {
	spelt := text
	if days, rest, ok := strings.Cut(text, "d"); ok {
		if n, err := strconv.ParseUint(days, 10, 16); err == nil {
			spelt = fmt.Sprintf("%dh%s", 24*n, rest)
		}
	}
	length, err := time.ParseDuration(spelt)
	if err != nil {
		return 0, fmt.Errorf("must be a length of time such as 90s, 2h or 7d, not %.60q", text)
	}
	return length, nil
}

// Moment reads "now", an age such as 2h, or else a time that parse takes. The first two go by this machine's clock, and set isAge.
func Moment(text string, parse func(string) (time.Time, error)) (moment time.Time, isAge bool, err error) {
	if age, err := Duration(text); err == nil || text == "now" {
		return time.Now().Add(-age), true, nil
	}
	if moment, err = parse(text); err != nil {
		err = fmt.Errorf("%w; an age such as 2h or 7d will do too", err)
	}
	return moment, false, err
}
