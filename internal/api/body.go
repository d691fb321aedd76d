package api

import (
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/api/limit"
	"tallowreach.example/echomem/internal/mesh"
)

// bodyCost estimates the memory behind a request with a body of n bytes: its
// connection, its bytes, and the bookkeeping for as many claims as it may hold.
func bodyCost(n int64) int64 { return 32<<10 + n + min(16*n, 4<<20) }

// meteredBody reads a request's body within a limit, and pays for it as it comes.
type meteredBody struct {
	call *call
	// announced holds the declared length, which counts against its own agent alone.
	announced, paid limit.Share
	limit, read     int64
	// copies is how many times over the body is held.
	copies int64
	began  time.Time
	// pass is its place in the lab's window, if it brings claims.
	pass mesh.Pass
}

// openBody refuses a declared length for which there is no room now, before reading any of it.
// The caller releases the body once the reply is sent.
func (l *limits) openBody(c *call, limit, copies int64) (*meteredBody, error) {
	declared := max(c.request.ContentLength, 0)
	if declared > limit {
		return nil, tooLarge(limit)
	}
	b := &meteredBody{
		call: c, announced: l.announced.ShareOf(c.caller()), paid: l.bodies.ShareOf(c.caller()), limit: limit, copies: copies, began: time.Now(),
	}
	err := b.announced.Grow(bodyCost(declared))
	if err == nil {
		err = b.paid.Grow(bodyCost(copies * declared))
	}
	if err != nil {
		b.release()
		return nil, err
	}
	b.paid.Shrink(bodyCost(0))
	return b, nil
}

// payFor pays for so much memory in all, but no more than the largest body costs, so that a request
// that is alone always fits. A refusal is final, since it gives back what was paid.
func (b *meteredBody) payFor(bytes int64) error {
	if b.call.failed == nil {
		b.call.failed = b.paid.Grow(min(bytes, bodyCost(b.copies*b.limit)))
	}
	return b.call.failed
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.call.Read(p)
	if b.read += int64(n); b.read > b.limit {
		return 0, tooLarge(b.limit)
	}
	if err == nil && b.inTheWay() {
		b.call.failed = refuse(client.ProblemOverShare,
			"this request has been arriving for over %v, and others need the memory that it holds; send smaller ones", patience)
	}
	if refused := b.payFor(bodyCost(b.copies * b.read)); refused != nil {
		return 0, refused
	}
	return n, err
}

// inTheWay reports whether the body is large and slow, while others are refused for want of room.
func (b *meteredBody) inTheWay() bool {
	return b.paid.Size > b.paid.Budget.Assured && time.Since(b.began) > patience && b.paid.Budget.ShortSince(time.Now().Add(-patience))
}

// keepOnly stops paying for the body's bytes, once no more than so many of them are in memory.
func (b *meteredBody) keepOnly(bytes int64) { b.paid.Shrink(bodyCost(b.read) - b.read + bytes) }

func (b *meteredBody) release() {
	b.announced.Release()
	b.paid.Release()
}
