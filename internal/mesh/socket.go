package mesh

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// socket lies beneath TLS. It counts bytes, and lets many TLS records leave in one system call that does not wait.
type socket struct {
	*net.TCPConn
	all *sockets

	mu sync.Mutex
	// gathered collects what TLS writes during gather, and is nil otherwise.
	gathered *[]byte
}

// sockets is what all of a node's sockets share.
type sockets struct {
	log            *slog.Logger
	sent, received atomic.Uint64
	warned         sync.Once
}

func (all *sockets) wrap(conn net.Conn) *socket {
	tcp := conn.(*net.TCPConn)
	// A link ends only when nothing on it matters any more. Resetting it leaves no port tied up in TIME_WAIT.
	_ = tcp.SetLinger(0)
	if err := rideOutLoss(tcp); err != nil {
		all.warned.Do(func() {
			all.log.Info("the system refuses BBR for peer links, so a long, lossy link may not keep up; load tcp_bbr and allow it", "cause", err)
		})
	}
	return &socket{TCPConn: tcp, all: all}
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.TCPConn.Read(p)
	s.all.received.Add(uint64(n))
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	gathering := s.gathered != nil
	if gathering {
		*s.gathered = append(*s.gathered, p...)
	}
	s.mu.Unlock()
	if gathering {
		return len(p), nil
	}
	return len(p), s.send(p)
}

// send waits until the socket has taken all of p.
func (s *socket) send(p []byte) error {
	n, err := s.TCPConn.Write(p)
	s.all.sent.Add(uint64(n))
	return err
}

// gather encrypts frames through the TLS above s, and sends what the socket takes at once. It returns the rest, or nil.
func (s *socket) gather(tls io.Writer, frames []byte) (rest []byte, err error) {
	records := borrow(len(frames) + len(frames)/256 + 64)
	defer recycle(records)
	s.setGathered(records)
	_, err = tls.Write(frames)
	s.setGathered(nil)
	if err != nil {
		return nil, err
	}
	n, err := s.trySend(*records)
	if err != nil || n == len(*records) {
		return nil, err
	}
	return slices.Clone((*records)[n:]), nil
}

func (s *socket) setGathered(buffer *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = buffer
}

func (s *socket) trySend(p []byte) (n int, err error) {
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	closedErr := raw.Write(func(fd uintptr) bool {
		n, err = syscall.Write(int(fd), p)
		return true
	})
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
		return 0, nil
	}
	n = max(n, 0)
	s.all.sent.Add(uint64(n))
	return n, errors.Join(closedErr, err)
}
