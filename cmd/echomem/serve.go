package main

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/logqueue"
	"tallowreach.example/echomem/internal/node"
)

func init() { commands = append(commands, newServeCommand) }

func newServeCommand() *cobra.Command {
	var (
		options  node.Options
		profiles profileFlags
		verbose  bool
	)
	cmd := &cobra.Command{
		Use:   "serve --dir NODE_DIR",
		Short: "Run one node in the foreground",
		Long: "Run one node in the foreground. SIGTERM or Ctrl-C stops it cleanly. SIGHUP has it read\n" +
			"its certificate and its agents' keys at once, which it does every 5 s in any case.\n\n" +
			"It logs to standard error. " + node.SettingsFile + " in its folder holds its addresses, its\n" +
			"certificate for TLS and its budgets.",
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			level := slog.LevelInfo
			if verbose {
				level = slog.LevelDebug
			}
			signal.Ignore(syscall.SIGPIPE) // which a write to a closed log would bring
			log := logqueue.New(cmd.ErrOrStderr())
			defer log.Flush()
			cmd.Root().SetErr(log) // for its last error, or a node that has failed would not end
			options.Log = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: level}))
			options.Version, options.ScaleCores = version(), true
			hangUps := make(chan os.Signal, 1)
			signal.Notify(hangUps, syscall.SIGHUP)
			options.Reload = hangUps
			stopProfiles, err := profiles.start(options.Dir, options.Log)
			if err != nil {
				return err
			}
			return errors.Join(node.Run(cmd.Context(), options), stopProfiles())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", "", "the node's folder")
	flags.StringVar(&options.Peer, "peer", "", "the HOST[:PORT] at which other nodes dial this one, in place of the setting")
	flags.StringVar(&options.Data, "data", "", "a folder for all that the node writes, so that --dir may be read-only")
	flags.BoolVar(&options.AssumeReady, "assume-ready", false, "leave the nodes that it cannot reach out of the lab's size until they return; answers may be old")
	flags.BoolVar(&options.Moved, "moved", false, "say that this folder is the node's latest, and that it runs nowhere else; for one start")
	flags.BoolVar(&options.NoTree, "no-tree", false, "spread claims by repair alone, which takes seconds; for measuring")
	flags.BoolVar(&verbose, "verbose", false, "log each link and exchange")
	profiles.addTo(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
