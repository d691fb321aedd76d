package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // registers with http.DefaultServeMux, which only --pprof serves
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"
)

// profileFlags turn on Go's profilers in a node. Both are off by default.
type profileFlags struct{ cpuFile, address string }

func (f *profileFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.cpuFile, "cpu-profile", "", "write a CPU profile of the whole run to this file (relative to the node's folder)")
	cmd.Flags().StringVar(&f.address, "pprof", "", "serve /debug/pprof/, with no token, on this address, such as 127.0.0.1:6060")
}

func (f *profileFlags) start(dir string, log *slog.Logger) (stop func() error, err error) {
	if f.address != "" {
		listener, err := net.Listen("tcp", f.address)
		if err != nil {
			return nil, fmt.Errorf("--pprof: %w", err)
		}
		log.Info("serving profiles", "address", listener.Addr())
		server := &http.Server{ReadHeaderTimeout: 10 * time.Second}
		go func() { _ = server.Serve(listener) }() // it ends with the process
	}
	if f.cpuFile == "" {
		return func() error { return nil }, nil
	}
	path := f.cpuFile
	if !filepath.IsAbs(path) {
		path = filepath.Join(dir, path)
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("--cpu-profile: %w", err)
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}
