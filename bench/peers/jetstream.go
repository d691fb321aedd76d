package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	streamName = "claims"
	// pollEvery trades latency for batches, as echomem's waves do.
	pollEvery = 150 * time.Millisecond
)

// streamBroker is the one central server: on loopback, with a compressed file store, one
// replica and no TLS.
type streamBroker struct {
	server *server.Server
	js     jetstream.JetStream
}

func startBroker(dir string) (*streamBroker, error) {
	s, err := server.NewServer(&server.Options{
		Host: "127.0.0.1", Port: server.RANDOM_PORT, JetStream: true, StoreDir: dir, NoSigs: true, NoLog: true,
	})
	if err != nil {
		return nil, err
	}
	s.Start()
	if !s.ReadyForConnections(30 * time.Second) {
		return nil, errors.New("the broker did not start")
	}
	js, err := connect(s.ClientURL())
	if err != nil {
		return nil, err
	}
	_, err = js.CreateStream(context.Background(), jetstream.StreamConfig{Name: streamName, Storage: jetstream.FileStorage, Compression: jetstream.S2Compression})
	return &streamBroker{s, js}, err
}

func (b *streamBroker) preload(records []record) (err error) {
	acks := make([]jetstream.PubAckFuture, len(records))
	for i, r := range records {
		if acks[i], err = b.js.PublishAsync(streamName, r); err != nil {
			return err
		}
	}
	for _, ack := range acks {
		select {
		case <-ack.Ok():
		case err := <-ack.Err():
			return err
		}
	}
	return nil
}

func (b *streamBroker) address() string      { return b.server.ClientURL() }
func (b *streamBroker) join([]string) error  { return nil }
func (b *streamBroker) publish(record) error { return errors.ErrUnsupported }

func connect(url string) (jetstream.JetStream, error) {
	conn, err := nats.Connect(url, nats.NoReconnect())
	if err != nil {
		return nil, err
	}
	return jetstream.New(conn)
}

// streamClient keeps a full copy of the stream. It acknowledges nothing, and
// verifies and writes in one batch whatever has arrived.
type streamClient struct {
	keys   *keyring
	store  *sink
	polled bool
	js     jetstream.JetStream
}

func (c *streamClient) address() string { return "" }

func (c *streamClient) join(addresses []string) (err error) {
	if c.js, err = connect(addresses[0]); err != nil {
		return err
	}
	stream, err := c.js.Stream(context.Background(), streamName)
	if err != nil {
		return err
	}
	next := stream.CachedInfo().State.LastSeq + 1 // its store holds what is there already
	consumer, err := c.consumerFrom(next)
	if err != nil {
		return err
	}
	if c.polled {
		go c.poll(consumer, next)
		return nil
	}
	queue := make(chan record, queueSize)
	go drain(queue, c.keep)
	_, err = consumer.Consume(func(m jetstream.Msg) { queue <- m.Data() }, jetstream.PullMaxMessages(queueSize))
	return err
}

func (c *streamClient) consumerFrom(sequence uint64) (jetstream.Consumer, error) {
	return c.js.CreateConsumer(context.Background(), streamName, jetstream.ConsumerConfig{
		AckPolicy: jetstream.AckNonePolicy, MemoryStorage: true, InactiveThreshold: time.Minute,
		DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: sequence,
	})
}

// replace deletes the old consumer at once, since a stream may have only 1,000 and an idle one stays for a minute.
func (c *streamClient) replace(old jetstream.Consumer, sequence uint64) (jetstream.Consumer, error) {
	if err := c.js.DeleteConsumer(context.Background(), streamName, old.CachedInfo().Name); err != nil {
		return nil, err
	}
	return c.consumerFrom(sequence)
}

// poll starts a new consumer after a fetch that the library may have given up on, whose rest would be lost.
func (c *streamClient) poll(consumer jetstream.Consumer, next uint64) {
	const fetchPatience = time.Second
	for range time.Tick(pollEvery) {
		began := time.Now()
		batch, err := consumer.FetchNoWait(2048)
		if err != nil {
			log.Fatal(err)
		}
		var records []record
		for m := range batch.Messages() {
			records = append(records, m.Data())
		}
		next += uint64(len(records))
		if time.Since(began) >= fetchPatience {
			if consumer, err = c.replace(consumer, next); err != nil {
				log.Fatal(err)
			}
		}
		c.keep(records)
	}
}

func (c *streamClient) keep(records []record) {
	if len(records) > 0 {
		c.store.store(c.keys.verified(records))
	}
}

func (c *streamClient) publish(unsigned record) error {
	_, err := c.js.PublishAsync(streamName, c.keys.sign(unsigned))
	return err
}
