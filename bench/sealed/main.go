// Command sealed compares the product's packed frames with a rival design, on the same claims of `echomem load`.
//
//	go run ./bench/sealed -text mix
//
// In the rival, each node seals its own log, with parents as distances and text from a phrase book. It is no part of
// the product: it trusts what it reads, and knows claims up to version 5. See journal/design/sealed-segments.md.
//
// Both learn from the end of a first segment, which is not measured. Every block is compared bit for bit, read in
// order and read alone. Nothing touches a disk, so reads and the cost of a bad page are counted and not timed.
package main

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"runtime"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

const inSegment = 1 << 16

var (
	texts    = flag.String("text", strings.Join(traffic.Texts(), ","), "the kinds of text, as for echomem load")
	segments = flag.Int("segments", 4, "how many segments of 65,536 claims to measure")
	seed     = flag.Uint64("seed", 1, "the seed of the traffic")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	runtime.LockOSThread() // times are this thread's
	for text := range strings.SplitSeq(*texts, ",") {
		if err := compare(text); err != nil {
			log.Fatal("sealed: ", err)
		}
	}
}

func compare(text string) error {
	if *segments < 1 {
		return errors.New("-segments must be at least 1")
	}
	blocks, err := generate(text, (1+*segments)*inSegment)
	if err != nil {
		return err
	}
	items, err := Items(blocks)
	if err != nil {
		return err
	}
	from := inSegment
	for size := 0; from > 0 && size < pack.FullSample; from-- {
		size += blocks[from-1].Size()
	}
	packed := func(blocks []claim.Block) design {
		return &packedLog{blocks: blocks, packer: pack.NewPacker(pack.Train(blocks[from:inSegment]), pack.Thorough)}
	}
	sealed := func(repeats int) *sealedLog {
		return newSealedLog(items, Learn(items[from:inSegment], uint64(from), repeats))
	}
	rival, orphans := sealed(96), withoutParents(blocks, items)
	trials := []*trial{
		{name: "packed", design: packed(blocks), blocks: blocks},
		{name: "sealed", design: rival, blocks: blocks},
		{name: "packed, parents cut out", design: packed(orphans), blocks: orphans},
		{name: "sealed, no repeats", design: sealed(0), blocks: blocks},
	}
	for first := inSegment; first < len(blocks); first += inSegment {
		for _, t := range trials {
			if err := t.measure(first); err != nil {
				return fmt.Errorf("%s, %s: %w", text, t.name, err)
			}
		}
	}
	return report(text, trials, rival.book)
}

// generate returns claims as 4,000 agents on 800 nodes would publish them.
func generate(text string, n int) ([]claim.Block, error) {
	const agents, agentsPerNode, rate = 4000, 5, 1333
	keys, enrolments, nodeOf := make([]*sig.PrivateKey, agents), make([]claim.EnrolmentID, agents), make([]int, agents)
	for i := range agents {
		secret := sha256.Sum256(fmt.Append(nil, i))
		keys[i], enrolments[i], nodeOf[i] = sig.NewPrivateKey(secret), claim.EnrolmentID(secret[:]), i/agentsPerNode
	}
	g, err := traffic.New(traffic.Options{
		Seed: *seed, Shape: traffic.Mixed, Rate: rate, Burst: 4, Batch: 1,
		Duration: time.Duration(n) * time.Second / rate, NodeOf: nodeOf, Tag: "3f9a1c", Text: text,
	})
	if err != nil {
		return nil, err
	}
	blocks := make([]claim.Block, n)
	for i := range blocks {
		planned := g.Next().Claims[0]
		c, _ := planned.Unsigned(time.Unix(1_800_000_000, 0)) // every parent is settled
		c.Lab, c.Enrolment = claim.LabID([]byte("some lab")), enrolments[planned.Agent]
		var id claim.ID
		if blocks[i], id, err = claim.Seal(c, keys[planned.Agent]); err != nil {
			return nil, err
		}
		planned.Settle(id, traffic.Stored)
	}
	return blocks, nil
}
