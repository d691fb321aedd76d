package main

import (
	"crypto/rand"
	"errors"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// preloadSeed differs from the timed traffic's, so that no dictionary has seen that text.
func (b *bench) preloadSeed() uint64 { return ^b.load.Seed }

// fillOther writes old records to a store in dir, of which each node takes a copy, and to the broker if there is one.
// Nothing verifies them, so their signatures are random bytes.
func (b *bench) fillOther(dir string, server *process) error {
	generator, err := b.traffic(b.preloadSeed())
	if err != nil {
		return err
	}
	store, err := openSink(dir)
	if err != nil {
		return err
	}
	now := time.Now()
	store.timedFrom = now
	generator.Past(b.preload, func(request traffic.Request) bool {
		var records []record
		for _, c := range request.Claims {
			var block claim.Block
			if block, err = settle(c, now); err != nil {
				return false
			}
			_, _ = rand.Read(block.Signature[:]) // never fails
			records = append(records, append(unsignedRecord(now.Add(c.Due), c.Seq, c.Agent, block.Payload), block.Signature[:]...))
		}
		store.store(records)
		if server != nil {
			_, err = server.ask(order{Preload: records})
		}
		return err == nil
	})
	return errors.Join(err, store.close())
}
