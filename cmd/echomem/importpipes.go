package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/tools/importer"
)

// What comes through a pipe cannot be read again. So a first signal ends only the reading, and what the node does not take is saved.

// lastWords is how long a pipe is read after a signal, which has most likely reached its writer too.
const lastWords = 2 * time.Second

// lastCalls is how long the node is tried after a signal. What is left is then saved, before a supervisor's usual 10 s are over.
const lastCalls = 5 * time.Second

// withLastCalls returns a context that ends lastCalls after ctx.
func withLastCalls(ctx context.Context) context.Context {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(lastCalls, cancel) })
	return later
}

// pipes are those among an import's files.
type pipes struct {
	interrupted <-chan struct{}
	spools      map[string]*importer.Spool // by path
	cut         atomic.Bool                // one was left before its end
}

func isPipe(path string) bool {
	info, err := os.Stat(path)
	if path == "-" {
		info, err = os.Stdin.Stat()
	}
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

// spool starts to read the pipes that must wait their turn, so that what they bring is dated as it comes.
func (p *pipes) spool(paths []string) {
	p.spools = map[string]*importer.Spool{}
	for _, path := range paths {
		if isPipe(path) && path != paths[0] && p.spools[path] == nil {
			p.spools[path] = importer.NewSpool(func() (io.ReadCloser, error) { return p.untilInterrupted(path), nil })
		}
	}
}

// open opens any file.
func (p *pipes) open(path string) (io.ReadCloser, error) {
	if spool := p.spools[path]; spool != nil {
		return spool, nil
	} else if isPipe(path) {
		return p.untilInterrupted(path), nil
	}
	return openInput(path)
}

// untilInterrupted gives what a pipe brings, and ends lastWords after a signal if the pipe has not.
func (p *pipes) untilInterrupted(path string) io.ReadCloser {
	out, in := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		pipe, err := openInput(path) // which may wait for a writer
		if err == nil {
			_, err = io.Copy(in, pipe)
			_ = pipe.Close()
		}
		ended <- err
	}()
	go func() {
		var err error
		select {
		case err = <-ended:
		case <-p.interrupted:
			select {
			case err = <-ended:
			case <-time.After(lastWords):
				p.cut.Store(true)
			}
		}
		_ = in.CloseWithError(err)
	}()
	return out
}

func (p *pipes) failure() error {
	if p.cut.Load() {
		return errors.New("it was interrupted, and has not read its pipe to the end")
	}
	return nil
}

// An unsentFile is made at its first request.
type unsentFile struct{ file *os.File }

func (u *unsentFile) add(request importer.RawRequest) (err error) {
	if u.file == nil {
		u.file, err = os.CreateTemp("", "echomem-unsent-*.jsonl")
	}
	if err == nil {
		_, err = fmt.Fprintf(u.file, "%s\n", request)
	}
	if err != nil {
		return fmt.Errorf("saving what came through the pipe: %w", err)
	}
	return nil
}

// end says where the file is, if there is one.
func (u *unsentFile) end() error {
	if u.file == nil {
		return nil
	}
	return errors.Join(fmt.Errorf("what was read and not published is saved; to publish it: echomem import --mine %s", u.file.Name()), u.file.Sync(), u.file.Close())
}
