package main

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/internal/tools/load"
)

// A child is one process of another system. It takes orders on its standard
// input, which costs it less than echomem pays for HTTP, and ends with it.
type order struct {
	Start   *settings // answered with the child's address
	Join    *joining  // answered once it is connected
	Publish record    // unsigned; not answered
	Preload []record  // for the broker; answered once it has them
	Close   bool      // answered with its usage, once its store is closed
	Measure bool      // answered with its usage so far
}

type settings struct {
	System string
	Dir    string
	Agents int
	Copy   string // a store to start from
}

type joining struct {
	Addresses []string
	TimedFrom time.Time
}

type answer struct {
	Address  string
	CPU      time.Duration
	Received uint64 // bytes, over TCP
	Held     int    // distinct records, verified and written
	Latency  load.Histogram
}

// A transport is one node's part in a system that spreads records.
type transport interface {
	address() string
	join(addresses []string) error
	publish(unsigned record) error
}

func runChild() error {
	orders, answers := gob.NewDecoder(bufio.NewReader(os.Stdin)), gob.NewEncoder(os.Stdout)
	var node transport
	store := new(sink)
	for {
		var o order
		err := orders.Decode(&o)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case o.Publish != nil:
			err = node.publish(o.Publish)
		case o.Start != nil:
			if node, store, err = start(*o.Start); err == nil {
				err = answers.Encode(answer{Address: node.address()})
			}
		case o.Join != nil:
			store.timedFrom = o.Join.TimedFrom
			if err = node.join(o.Join.Addresses); err == nil {
				err = answers.Encode(answer{})
			}
		case o.Preload != nil:
			if err = node.(*streamBroker).preload(o.Preload); err == nil {
				err = answers.Encode(answer{})
			}
		case o.Close:
			if err = closeStore(node, store); err == nil {
				err = answers.Encode(measure(store))
			}
		case o.Measure:
			err = answers.Encode(measure(store))
		}
		if err != nil {
			return err
		}
	}
}

func start(s settings) (transport, *sink, error) {
	if s.System == broker {
		node, err := startBroker(s.Dir)
		return node, new(sink), err
	}
	if err := os.CopyFS(s.Dir, os.DirFS(s.Copy)); err != nil {
		return nil, nil, err
	}
	store, err := openSink(s.Dir)
	if err != nil {
		return nil, nil, err
	}
	keys := newKeyring(s.Agents)
	if hasBroker(s.System) {
		return &streamClient{keys: keys, store: store, polled: s.System != jetStream}, store, nil
	}
	node, err := startGossip(keys, store, s.System == gossipLean)
	return node, store, err
}

func closeStore(node transport, store *sink) error {
	b, isBroker := node.(*streamBroker)
	if !isBroker {
		return store.close()
	}
	b.server.Shutdown()
	return nil
}

func measure(store *sink) answer {
	store.mu.Lock()
	defer store.mu.Unlock()
	a := answer{CPU: rusageCPU(unix.RUSAGE_SELF), Held: store.held, Latency: store.latency}
	// The kernel's own counters cost the system under test nothing to keep.
	const descriptors = 512
	for fd := range descriptors {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			a.Received += info.Bytes_received
		}
	}
	return a
}
