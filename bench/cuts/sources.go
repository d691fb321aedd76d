//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/store"
)

// eachHeld calls fn for the claims of the lab's first node, in the order in which it accepted them.
func (r *replay) eachHeld(fn func(claim.ID, claim.Block) error) error {
	copied := filepath.Join(r.dir, "source")
	if err := os.CopyFS(copied, os.DirFS(filepath.Join(r.lab.NodeDir(r.lab.Nodes[0]), node.DataDir))); err != nil {
		return err
	}
	s, err := store.Open(store.Options{Dir: copied, Signers: r.registry, KeepPlain: func() bool { return true }})
	if err != nil {
		return err
	}
	err = s.Export(context.Background(), func(id claim.ID, b claim.Block) error {
		return fn(id, claim.Block{Signature: b.Signature, Payload: slices.Clone(b.Payload)})
	})
	return errors.Join(err, s.Close())
}

// eachReport calls fn for the reports of one crash, which the agents of the lab's first node make in turn.
func (r *replay) eachReport(fn func(claim.ID, claim.Block) error) error {
	var keys []*identity.AgentKey
	for _, agent := range r.lab.Nodes[0].Agents {
		key, err := identity.ReadAgentKey(filepath.Join(r.lab.NodeDir(r.lab.Nodes[0]), node.AgentsDir, agent.Name+identity.KeySuffix))
		if err != nil {
			return err
		}
		keys = append(keys, key)
	}
	began := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	for n := range *hot {
		key, run := keys[n%len(keys)], fmt.Sprint("job-", n)
		input := sha256.Sum256([]byte(run))
		block, id, err := claim.Seal(claim.Claim{
			Kind: claim.Observe, Lab: r.registry.Lab(), Enrolment: key.Enrolment(), At: uint64(began) + 750*uint64(n),
			Subject: "crash:parse_header", Verdict: "reported", Method: "libfuzzer", Run: run, Evidence: []claim.Evidence{{SHA256: input[:]}},
		}, key.Key)
		if err == nil {
			err = fn(id, block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
