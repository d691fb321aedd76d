package backup

import (
	"bytes"
	"context"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

// A Survivor is a stopped node whose disk may have the last copy of some claims.
type Survivor struct {
	Name    string
	Records [][]byte
	// Each calls fn with its accepted claims, parents first, and then with its pending ones. Far is the lab's far horizon, or 0.
	// It leaves out the findings that this has passed whole, since the lab may have dropped their resolves.
	Each func(far uint64, fn func(claim.ID, claim.Block) error) error
}

// Salvaged counts what a node made of a Survivor.
type Salvaged struct {
	Restored
	// New is how many of the Accepted claims the node lacked.
	New int64 `json:"new"`
	// LeftPolicy is set if the survivor has a policy of retention that the lab lacks.
	LeftPolicy bool `json:"left_policy,omitzero"`
	// LeftLooser is set if that policy is later than the lab's, and keeps more of some claims and less of others.
	LeftLooser bool `json:"left_looser,omitzero"`
}

// Salvage gives a node the records and claims of a survivor that it lacks. They arrive as those of a returning node do, so reads go on,
// unless some are from before the lab's horizon. Those may be of bugs that were fixed long ago, and hold back reads as a restore does.
// It ends no wait for a restore, since nothing says that the survivor had all of its lab's claims.
func Salvage(ctx context.Context, node *client.Client, from Survivor, onRefusal func(id, cause string)) (salvaged Salvaged, err error) {
	records, err := salvaged.settlePolicies(ctx, node, from.Records)
	if err != nil {
		return salvaged, err
	}
	source := backedUp{records: records, name: "salvage-" + from.Name, begin: func() bool { return false }, covers: func(string) bool { return false }}
	err = salvaged.around(ctx, node, &source, func(start client.Status, h *hold) (whole bool, err error) {
		sender := &blockSender{uploader: newUploader(node), onRefusal: onRefusal, before: func(earliest, latest uint64) error {
			mayHaveExpired := start.Horizon != nil && int64(earliest) < start.Horizon.UnixMicro()
			if !mayHaveExpired && !h.placed {
				return nil
			}
			return h.place(ctx, earliest, latest)
		}}
		far := uint64(0)
		if start.FarHorizon != nil {
			far = uint64(start.FarHorizon.UnixMicro())
		}
		if err = from.Each(far, func(id claim.ID, b claim.Block) error { return sender.add(ctx, id, b) }); err == nil {
			err = sender.flush(ctx)
		}
		h.sentAll = err == nil
		salvaged.New, salvaged.Accepted, salvaged.Pending, salvaged.Refused = sender.accepted, sender.held+sender.accepted, sender.pending, sender.refused
		return start.State == client.Ready, err
	})
	return salvaged, err
}

// settlePolicies sends a survivor's policies only if the lab then keeps more, and nothing less, and returns the records that are to follow.
// A survivor may have stopped before its policy was taken back, and what that dropped could not be had again.
func (s *Salvaged) settlePolicies(ctx context.Context, node *client.Client, records [][]byte) ([][]byte, error) {
	held, err := node.Records(ctx)
	if err != nil {
		return nil, err
	}
	merge, err := identity.PlanMerge(held, records)
	if err != nil {
		return nil, err
	} else if merge.Loosens && !merge.Tightens {
		return records, s.addRecords(ctx, node, merge.Policies) // at once, so that no claim expires as it arrives
	}
	isNew := func(policy []byte) bool {
		return !slices.ContainsFunc(held, func(record []byte) bool { return bytes.Equal(record, policy) })
	}
	s.LeftPolicy, s.LeftLooser = slices.ContainsFunc(merge.Policies, isNew), merge.Loosens
	return merge.Records, nil
}
