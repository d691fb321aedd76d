//go:build linux

package test

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/test/lab"
)

// A container's log driver or the journal may stall, or go away.
func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(reader, writer *os.File) error{
		"closed":  func(reader, _ *os.File) error { return reader.Close() },
		"stalled": fillPipe,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.New(t, lab.Plan{Nodes: 2})
			reader, writer, err := os.Pipe()
			must(t, err)
			defer func() { _, _ = reader.Close(), writer.Close() }()
			must(t, fail(reader, writer))

			ctx, cancel := context.WithTimeout(t.Context(), 2*lab.Patience)
			defer cancel()
			serve := exec.CommandContext(ctx, l.Binary, "serve", "--dir", l.NodeDir(0))
			serve.Stderr = writer
			must(t, serve.Start())
			l.Start(1)
			l.AwaitReady(0, 1)
			agentOf(t, l, 0, 0).publish(observation("libfoo"))
			must(t, serve.Process.Signal(syscall.SIGTERM))
			must(t, serve.Wait())
		})
	}
}

// Its supervisor starts it again only once it has ended.
func TestANodeThatFailsEndsThoughItsLogIsStalled(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	must(t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	must(t, fillPipe(reader, writer))
	binary := lab.Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), lab.Patience)
	defer cancel()
	serve := exec.CommandContext(ctx, binary, "serve", "--dir", t.TempDir())
	serve.Stderr = writer
	_ = serve.Run() // it has no bundle
	same(t, "the exit code", serve.ProcessState.ExitCode(), 1)
}

func fillPipe(_, writer *os.File) error {
	room, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	if err == nil {
		_, err = writer.Write(make([]byte, room))
	}
	return err
}
