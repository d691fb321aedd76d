package guest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/publish"
)

var errOlderGuest = errors.New("it stands in only for nodes of its own release, or a later one")

// A Caller is the guest that has made a request.
type Caller struct {
	// Began is when the request began to arrive.
	Began time.Time
	Sign  publish.Sign
	// Send gives it a part of an answer, and waits for the line. The Reply has the last part.
	Send func(Answer) error
}

// Handler answers one request of a guest's.
type Handler func(ctx context.Context, r *Request, from Caller) Reply

// Serve answers a guest's requests on a connection, and closes it once that or ctx ends, or it has been idle for patience.
func Serve(ctx context.Context, conn net.Conn, handle Handler) {
	l := &link{conn: conn, silence: patience}
	defer l.close()
	defer context.AfterFunc(ctx, l.close)()
	for {
		size, err := l.awaitFrame()
		if err != nil {
			return
		}
		if reply, err := l.work(ctx, size, handle); err != nil || l.send(reply) != nil {
			return
		}
	}
}

// TurnAway tells a guest that there is no room for another connection, and closes it.
func TurnAway(conn net.Conn) {
	l := &link{conn: conn}
	defer l.close()
	if l.send(Reply{Busy: true, Declined: "it has no room for another call"}) == nil {
		_ = conn.SetReadDeadline(time.Now().Add(maxSilence))
		_, _ = io.Copy(io.Discard, conn) // to close with bytes unread could lose the reply
	}
}

// work reads a request and answers it. It keeps telling the guest that this is in hand, and gives up once the guest has gone.
func (l *link) work(ctx context.Context, size uint32, handle Handler) (Reply, error) {
	from := Caller{Began: time.Now(), Sign: l.getSignatures, Send: l.sendPart}
	var beating sync.WaitGroup
	defer beating.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	beating.Go(func() {
		for pause.For(ctx, beatEvery) == nil {
			if l.beat() != nil {
				cancel()
			}
		}
	})
	var r Request
	if err := l.readFrame(size, &r); err != nil {
		return Reply{}, err
	} else if r.Level < Level {
		return Reply{Declined: errOlderGuest.Error()}, nil
	}
	reply := handle(ctx, &r, from)
	reply.Level = Level
	return reply, nil
}

func (l *link) sendPart(part Answer) error {
	part.More = true
	err := l.send(Reply{Answer: part})
	if err != nil {
		l.close() // it may be in the middle of a frame
	}
	return err
}

func (l *link) getSignatures(claims []publish.Unsigned) (signatures []sig.Signature, err error) {
	if err = l.send(Reply{Unsigned: claims}); err == nil {
		err = l.receive(&signatures)
	}
	if err == nil && len(signatures) != len(claims) {
		err = fmt.Errorf("%d signatures for %d claims", len(signatures), len(claims))
	}
	if err != nil {
		l.close() // or late signatures would be read as the next request
		return nil, fmt.Errorf("%w: %w", publish.ErrUnsigned, err)
	}
	return signatures, nil
}
