package main

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newWatchCommand) }

// viewInterval is how often watch asks how much of the lab the node sees.
const viewInterval = 2 * time.Second

func newWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Follow the findings that reach a count",
		Long: "Print the findings that stand at a threshold, then each that reaches it, or that a\n" +
			"revocation takes below it. It outlasts restarts of the node, and misses nothing.",
		Example: "  echomem watch --min-count 3",
		Args:    arguments(0, 0),
	}
	var threshold client.Threshold
	flags := cmd.Flags()
	flags.IntVar(&threshold.MinCount, "min-count", 0, "the count to reach (default 2, unless --min-cited is given)")
	flags.IntVar(&threshold.MinCited, "min-cited", 0, "the cited number to reach")
	after := flags.String("after", "", "resume after this event_id of an earlier watch --json")
	limit := flags.Int("limit", 0, "stop after this many events (default never)")
	return withReadSession(cmd, func(s *session, _ []string) error {
		if threshold == (client.Threshold{}) {
			threshold.MinCount = 2
		}
		err := watchFindings(s, threshold, *after, *limit)
		if client.StatusCode(err) == http.StatusGone {
			return fmt.Errorf("the node cannot resume there; watch again without --after to list what stands now: %w", err)
		}
		if s.ctx.Err() != nil {
			return nil
		}
		return err
	})
}

func watchFindings(s *session, threshold client.Threshold, after string, limit int) error {
	stream, err := s.node.Watch(s.ctx, threshold, after)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer followView(s)()
	if !s.json {
		s.print(watchRow, "SEEN", "", "COUNT", "CITED", "MESSAGES", "VERDICT", "SUBJECT")
	}
	for seen := 0; limit == 0 || seen < limit; {
		event, err := stream.Next()
		switch {
		case s.ctx.Err() == nil && client.Temporary(err):
			s.note("warning: waiting for the node: %v", err)
			continue
		case err != nil:
			return err
		}
		if err := s.printEvent(event, stream.LastEventID()); err != nil {
			return err
		}
		seen++
	}
	return nil
}

const watchRow = "%-8s  %-4s  %-5v  %-5v  %-8v  %-16s  %s"

func (s *session) printEvent(event client.WatchEvent, eventID string) error {
	if s.json {
		return terminal.JSON(s.out, struct {
			client.WatchEvent
			EventID string `json:"event_id"`
		}{event, eventID})
	}
	change := ""
	if event.Fell {
		change = "fell"
	}
	s.print(watchRow, time.Now().UTC().Format(time.TimeOnly), change, event.Count, event.Cited, event.Claims, verdictCell(event.Verdict, event.Body), event.Subject)
	return nil
}

// followView reports each time that the node loses or regains sight of the lab, until stop is called.
func followView(s *session) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	last := s.view()
	s.warnIfPartial(last)
	var running sync.WaitGroup
	running.Go(func() {
		for ticks := time.Tick(viewInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			status, err := s.node.Status(ctx)
			if err != nil || status.Partial() == last.Partial() {
				continue
			}
			last = status.View
			if s.warnIfPartial(last); !last.Partial() {
				s.note("this node sees the whole lab again")
			}
		}
	})
	return func() { cancel(); running.Wait() }
}
