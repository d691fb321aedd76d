//go:build linux

package lab

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"
)

// Delayable puts a relay at the peer address of each node, none of which has started, and returns how to
// delay all that a node's peers send to it. Each node must have a host of its own. It needs Isolate.
func (l *Lab) Delayable() (delay func(node int, by time.Duration)) {
	const listenPort = highestPort - 1
	mustBeIsolated(l.t)
	delays := map[string]*atomic.Int64{} // by host
	for node := range l.Nodes {
		delays[l.host(node)] = new(atomic.Int64)
	}
	for node := range l.Nodes {
		host := l.host(node)
		behind := fmt.Sprint(host, ":", listenPort)
		l.Set(node, fmt.Sprintf("listen = %q", behind))
		listener, err := net.Listen("tcp", l.Nodes[node].Peer)
		l.must(err)
		l.t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				from := caller.RemoteAddr().(*net.TCPAddr).IP
				called, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", behind)
				if err != nil {
					_ = caller.Close()
					continue
				}
				go copyLate(called, caller, delays[host])
				go copyLate(caller, called, delays[from.String()])
			}
		}()
	}
	return func(node int, by time.Duration) {
		l.note(fmt.Sprint("delay by ", by, " what is sent to"), []int{node})
		delays[l.host(node)].Store(int64(by))
	}
}

// copyLate passes on what it reads, and the end of it, each after the delay that held as it came.
func copyLate(to, from net.Conn, delay *atomic.Int64) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	chunks := make(chan chunk, 1<<16)
	go func() {
		defer close(chunks)
		for buffer, err := make([]byte, 64<<10), error(nil); err == nil; {
			var n int
			n, err = from.Read(buffer)
			chunks <- chunk{time.Now().Add(time.Duration(delay.Load())), append([]byte(nil), buffer[:n]...)}
		}
	}()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		_, _ = to.Write(c.data) // the copy the other way sees the failure too, and closes from
	}
	_ = to.Close()
}
