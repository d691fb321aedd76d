package importer

import (
	"bufio"
	"errors"
	"io"
	"time"
)

// patience is how long lines from a pipe wait for more, before they are published.
const patience = 200 * time.Millisecond

// arrivals notes when each part of a pipe was read, which may be long before it is parsed or published.
type arrivals struct {
	io.Reader
	live   bool             // it is a pipe, and no file
	now    func() time.Time // when the last bytes that were read came
	length int64
	parts  []arrival
	waited time.Duration

	ahead chan struct{} // if a part is being read ahead, this is closed when next and err have it
	next  []byte
	err   error
}

type arrival struct {
	length int64 // of all that had come
	at     time.Time
}

func (a *arrivals) Read(p []byte) (n int, err error) {
	if a.ahead != nil {
		<-a.ahead
		n = copy(p, a.next)
		if a.next = a.next[n:]; len(a.next) == 0 {
			err, a.ahead = a.err, nil
		}
	} else {
		n, err = a.Reader.Read(p)
	}
	a.length += int64(n)
	if a.live && n > 0 {
		a.parts = append(a.parts, arrival{a.length, a.now()})
	}
	return n, err
}

// stalls reports whether a pipe has nothing more before it has been waited for too long, in all since waited was 0.
func (a *arrivals) stalls() bool {
	if !a.live || a.waited >= patience {
		return a.live
	}
	defer func(since time.Time) { a.waited += time.Since(since) }(time.Now())
	if a.ahead == nil {
		done := make(chan struct{})
		a.ahead = done
		go func() {
			defer close(done)
			part := make([]byte, 4<<10)
			n, err := a.Reader.Read(part)
			a.next, a.err = part[:n], err
		}()
	}
	select {
	case <-a.ahead:
		return false
	case <-time.After(patience - a.waited):
		return true
	}
}

// head returns the start of the text: all that its buffer holds, or less if that is enough and the pipe stalls.
func (a *arrivals) head(text *bufio.Reader, enough func([]byte) bool) ([]byte, error) {
	_, err := text.Peek(1)
	for err == nil && text.Buffered() < text.Size() {
		if head := buffered(text); a.stalls() && enough(head) {
			break
		}
		_, err = text.Peek(text.Buffered() + 1)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffered(text), err
}

func buffered(text *bufio.Reader) []byte {
	held, _ := text.Peek(text.Buffered()) // which reads nothing
	return held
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
