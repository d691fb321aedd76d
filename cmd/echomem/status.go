package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newStatusCommand) }

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say what the node holds, and how much of the lab it sees",
		Args:  arguments(0, 0),
	}
	var before time.Time
	beforeFlag(cmd, &before, "limit the digest to older claims")
	return withSession(cmd, func(s *session, _ []string) error {
		status, err := s.node.StatusBefore(s.ctx, before)
		if err != nil {
			return err
		}
		return s.answer(status, status.View, func() { statusTable(status).Print(s.out) })
	})
}

func statusTable(status client.Status) *terminal.Table {
	table := new(terminal.Table)
	table.Field("node", fmt.Sprintf("%s, version %s", status.Node, status.Version))
	table.Field("you are", status.Agent)
	if status.State == client.CatchingUp {
		table.Field("state", "catching_up: it takes publishes, and answers reads only with --stale")
	} else {
		table.Field("state", string(status.State))
	}
	table.Field("connected", fmt.Sprintf("%d of %s", status.Connected, terminal.Plural(status.Roster, "node")))
	if status.SyncedAt != nil {
		table.Field("last level", timeText(*status.SyncedAt))
	}
	table.Field("uplink", status.Uplink)
	table.Row("claims", status.Claims)
	table.Row("findings", status.Findings)
	table.Row("pending", status.Pending)
	table.Field("digest", status.Digest)
	table.Field("peer traffic", fmt.Sprintf("%s sent, %s received", terminal.Bytes(status.PeerBytesSent), terminal.Bytes(status.PeerBytesReceived)))
	table.Field("disk free", terminal.Bytes(status.DiskFree))
	if status.DiskFull {
		table.Field("disk full", "publishes are refused until space is freed")
	}
	return table
}

// beforeFlag adds --before, which takes a time or an age.
func beforeFlag(cmd *cobra.Command, before *time.Time, usage string) {
	cmd.Flags().Func("before", usage+": a `time` in RFC 3339, or an age such as 10s", func(text string) (err error) {
		if age, err := time.ParseDuration(text); err == nil {
			*before = time.Now().Add(-age)
			return nil
		}
		*before, err = parseTime(text)
		return err
	})
}

func parseTime(text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsed, errors.New("a time needs its date, hour and zone, such as 2031-03-04T10:00:00Z")
	}
	return parsed, nil
}
