package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/sigtables"
)

// upkeepEvery is also the fastest that two copies of one node, run by mistake
// at different addresses, can take the roster entry from each other.
const upkeepEvery = 5 * time.Second

func (n *node) announce() error { return n.registry.Announce(n.key, n.settings.Peer, n.settings.Host) }

// startUpkeep keeps the node's own records current. It notices agents' key
// files that are added or removed and a renewed certificate, and announces the address again if peers
// turn out to hold a later one, as after a restore from an old copy.
func (n *node) startUpkeep() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := ctx.Done()
	var running sync.WaitGroup
	running.Go(func() {
		sigtables.Run(ctx, sigtables.Config{Registry: n.registry, Dir: n.dir, Budget: tablesBudget(), Log: n.Log})
	})
	if n.ScaleCores {
		running.Go(func() { n.cores.follow(done) })
	}
	running.Go(func() {
		ticker := time.NewTicker(upkeepEvery)
		defer ticker.Stop()
		var reported string // each fault is logged once, however long it lasts
		for {
			err := errors.Join(n.keyring.Reload(), n.renewCertificate(), n.announce(), n.markStore(), n.checkAdmitted())
			if err == nil {
				reported = ""
			} else if err.Error() != reported {
				reported = err.Error()
				n.Log.Warn("this node needs attention", "cause", err)
			}
			select {
			case <-done:
				return
			case <-ticker.C:
			case <-n.Reload:
				n.Log.Info("reading the certificate and the agents' keys again; other settings need a restart")
				reported = ""
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

func (n *node) checkAdmitted() error {
	if !n.registry.View().Admits(n.key.Enrolment()) {
		return errors.New("the node's key is revoked or superseded, so no peer will talk to it")
	}
	return nil
}

func (n *node) renewCertificate() error {
	renewed, err := n.tls.load(n.bundle)
	if renewed {
		n.Log.Info("the API has a new certificate")
	}
	return err
}
