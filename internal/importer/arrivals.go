package importer

import (
	"io"
	"time"
)

// arrivals notes when each part of a pipe was read, which may be long before it is parsed or published.
type arrivals struct {
	io.Reader
	live   bool // it is a pipe, and no file
	length int64
	parts  []arrival
}

type arrival struct {
	length int64 // of all that had come
	at     time.Time
}

func (a *arrivals) Read(p []byte) (int, error) {
	n, err := a.Reader.Read(p)
	if a.length += int64(n); a.live && n > 0 {
		a.parts = append(a.parts, arrival{a.length, time.Now()})
	}
	return n, err
}

// of returns when so many bytes had come, and forgets the parts before. For a file it is the zero time.
func (a *arrivals) of(length int64) time.Time {
	for len(a.parts) > 1 && a.parts[0].length < length {
		a.parts = a.parts[1:]
	}
	if len(a.parts) == 0 {
		return time.Time{}
	}
	return a.parts[0].at
}
