package guest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/publish"
)

// A stand-in closes a link that has been idle for idleTime. A guest gives it up sooner.
const idleTime = 30 * time.Second

// Handler answers one request of a guest's.
type Handler func(ctx context.Context, r *Request, sign publish.Sign) Reply

// Serve answers a guest's requests on a connection, and closes it once that or ctx ends.
func Serve(ctx context.Context, conn net.Conn, handle Handler) {
	l := &link{conn: conn}
	defer l.close()
	defer context.AfterFunc(ctx, l.close)()
	for {
		var r Request
		if l.receive(&r, idleTime) != nil || l.send(l.work(ctx, &r, handle)) != nil {
			return
		}
	}
}

// work keeps telling the guest that its request is in hand, and gives the request up once the guest has gone.
func (l *link) work(ctx context.Context, r *Request, handle Handler) Reply {
	var beating sync.WaitGroup
	defer beating.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	beating.Go(func() {
		for pause.For(ctx, beatEvery) == nil {
			if l.send(nil) != nil {
				cancel()
			}
		}
	})
	return handle(ctx, r, l.getSignatures)
}

func (l *link) getSignatures(claims []publish.Unsigned) (signatures []sig.Signature, err error) {
	if err = l.send(Reply{Unsigned: claims}); err == nil {
		err = l.receive(&signatures, maxSilence)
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
