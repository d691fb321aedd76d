package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
)

// waitNoticeEvery is how often `cluster up` asks what its nodes are waiting for.
const waitNoticeEvery = 3 * time.Second

func newClusterUpCommand() *cobra.Command {
	var (
		flags labFlags
		host  string
	)
	cmd := &cobra.Command{
		Use:   "up --dir D [-- SERVE_FLAGS]",
		Short: "Run `init` if needed, then run each local node as a process",
		Long: "Run `init` if needed, then run each local node as a process. The first time, it\n" +
			"founds the lab too.\n\n" +
			"This stays in the foreground, and stops the nodes when it is stopped. A node that\n" +
			"ends is reported and not restarted: `echomem serve --dir` brings it back. Each node\n" +
			"writes to " + cluster.LogFile + " in its folder. Flags after -- go to each `serve`.",
		RunE: func(cmd *cobra.Command, serveArgs []string) error {
			if len(serveArgs) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q", serveArgs[0])
			}
			lab, err := flags.loadOrFound(cmd)
			if err != nil {
				return err
			}
			nodes := lab.OnHost(host)
			if host == "" {
				nodes = lab.Local()
			}
			if len(nodes) == 0 {
				return fmt.Errorf("no node in %s belongs to this machine; --host names the host whose nodes to start", flags.dir)
			}
			started := time.Now()
			processes, err := lab.StartAll(nodes, cluster.Launch{Args: serveArgs})
			if err != nil {
				return err
			}
			printProcesses(cmd.OutOrStdout(), processes)
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			go func() {
				if err := lab.FoundOnce(ctx, nodes[0]); err != nil && ctx.Err() == nil {
					terminal.Printf(cmd.ErrOrStderr(), "warning: if the lab is new, run `echomem found`, which failed here: %v", err)
				}
			}()
			err = supervise(ctx, cmd.OutOrStdout(), processes, started)
			stop()
			return errors.Join(err, cluster.StopAll(processes))
		},
	}
	flags.addTo(cmd)
	cmd.Flags().StringVar(&host, "host", "", "start the nodes of this host (default: those whose host is an address of this machine)")
	return cmd
}

func printProcesses(w io.Writer, processes []*cluster.Process) {
	var table terminal.Table
	table.Row("NODE", "PID", "API", "PEER")
	for _, p := range processes {
		table.Row(p.Node.Name, p.PID(), p.Node.API, p.Node.Peer)
	}
	table.Print(w)
}

// supervise reports on the processes until ctx ends. It fails if a node cannot
// start, or once none is left. A node that is killed does not disturb the rest.
func supervise(ctx context.Context, w io.Writer, processes []*cluster.Process, started time.Time) error {
	ready := make(chan struct{})
	go func() {
		for _, p := range processes {
			_ = cluster.WaitReady(ctx, p) // one that ends is reported below
		}
		close(ready)
	}()
	ended := make(chan *cluster.Process, len(processes))
	for _, p := range processes {
		go func() { <-p.Done(); ended <- p }()
	}
	notices := time.NewTicker(waitNoticeEvery)
	defer notices.Stop()

	for running, said := len(processes), ""; running > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-notices.C:
			if err := cluster.CheckReady(ctx, processes...); err != nil && err.Error() != said {
				said = err.Error()
				terminal.Printf(w, "Still waiting. %s", said)
			}
		case <-ready:
			ready = nil
			notices.Stop()
			if ctx.Err() == nil {
				terminal.Printf(w, "%s ready after %.1f s. Ctrl-C stops them.", terminal.Plural(running, "node"), time.Since(started).Seconds())
			}
		case p := <-ended:
			running--
			if ready != nil && p.Failed() {
				return p.Wait()
			}
			if err := p.Wait(); err != nil {
				terminal.Printf(w, "%v. It is not restarted.", err)
			} else {
				terminal.Printf(w, "%s has stopped.", p.Node.Name)
			}
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return errors.New("every node has ended")
}
