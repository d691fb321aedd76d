//go:build linux

// Slow makes one node's disk, link or process slow for a time, on the machine where that node runs.
// It prints the note that tells labcheck so. test/cmd/README.md says how to use it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/slow"
)

var (
	node     = flag.String("node", "", "the node's name, for the note")
	duration = flag.Duration("for", 30*time.Second, "how long; SIGINT or SIGTERM ends it early")
	disk     = flag.String("disk", "", "where the node's own file system is mounted")
	process  = flag.Int("process", 0, "the node's process id")
	link     = flag.String("link", "", "the node's IPv4 address")
	device   = flag.String("device", "lo", "the network device of -link")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer release()
	e := history.Event{Op: history.Slow, Node: *node, Start: history.Now()}
	var mend func() error
	var err error
	switch {
	case *node != "" && *disk != "" && *link == "" && *process == 0:
		e.Note = "slow disk"
		mend, err = slow.Disk(*disk)
	case *node != "" && *disk == "" && *link != "" && *process == 0:
		e.Note = "slow link"
		mend, err = slow.Links(*device, *link)
	case *node != "" && *disk == "" && *link == "" && *process > 0:
		e.Note = "slow process"
		mend, err = slow.Process(*process)
	default:
		err = errors.New("give -node, and one of -disk, -link and -process")
	}
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(*duration):
	}
	if err := mend(); err != nil {
		return err
	}
	e.End = history.Now()
	return json.NewEncoder(os.Stdout).Encode(e)
}
