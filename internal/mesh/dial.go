package mesh

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// connectTimeout allows for one lost SYN.
	connectTimeout = 1500 * time.Millisecond
	// lookupTimeout allows for several dead nameservers.
	lookupTimeout = time.Minute
	// lookupLasts is how long a name's addresses are used before they are looked up again.
	lookupLasts = 30 * time.Second
)

// dialer connects to peers. It looks names up apart from any dial, and keeps the answers, so a slow resolver delays
// only the first link to each host.
type dialer struct {
	ctx context.Context
	net net.Dialer

	mu    sync.Mutex
	hosts map[string]*lookup
}

type lookup struct {
	// done is closed when the latest lookup has ended. The addresses are from the latest that found any.
	done      chan struct{}
	running   bool
	staleAt   time.Time
	addresses []netip.Addr
	err       error
}

// newDialer returns the dialer of a node that listens on an address.
func newDialer(ctx context.Context, own net.IP) *dialer {
	d := &dialer{ctx: ctx, net: net.Dialer{Timeout: connectTimeout, KeepAlive: -1}, hosts: map[string]*lookup{}}
	if own.IsLoopback() {
		d.net.LocalAddr, d.net.Control = &net.TCPAddr{IP: own}, shareLocalPorts
	}
	return d
}

func (d *dialer) dial(ctx context.Context, hostPort string) (conn net.Conn, err error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil {
		return d.net.DialContext(ctx, "tcp", hostPort)
	}
	addresses, err := d.resolve(ctx, host)
	for _, address := range addresses {
		if conn, err = d.net.DialContext(ctx, "tcp", net.JoinHostPort(address.Unmap().String(), port)); err == nil {
			d.note(host, func(l *lookup) { // the one that works is tried first next time
				l.addresses = append([]netip.Addr{address}, slices.DeleteFunc(slices.Clone(l.addresses), func(a netip.Addr) bool { return a == address })...)
			})
			return conn, nil
		}
	}
	d.note(host, func(l *lookup) { l.staleAt = time.Time{} })
	return nil, err
}

func (d *dialer) note(host string, change func(*lookup)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hosts[host] == nil {
		d.hosts[host] = new(lookup)
	}
	change(d.hosts[host])
}

// resolve returns a name's addresses, and waits for a lookup only if it knows none.
func (d *dialer) resolve(ctx context.Context, host string) (addresses []netip.Addr, err error) {
	var done chan struct{}
	d.note(host, func(l *lookup) {
		if !l.running && time.Now().After(l.staleAt) {
			l.running, l.done = true, make(chan struct{})
			go d.lookUp(host)
		}
		addresses, done = l.addresses, l.done
	})
	if len(addresses) > 0 {
		return addresses, nil
	}
	select {
	case <-done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	d.note(host, func(l *lookup) { addresses, err = l.addresses, l.err })
	return addresses, err
}

func (d *dialer) lookUp(host string) {
	ctx, cancel := context.WithTimeout(d.ctx, lookupTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	d.note(host, func(l *lookup) {
		l.running, l.err = false, err
		if err == nil {
			l.addresses, l.staleAt = addresses, time.Now().Add(lookupLasts)
		}
		close(l.done)
	})
}
