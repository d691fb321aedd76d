package main

import (
	"errors"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pause"
)

const (
	// longestLeftCommand bounds the wait for a command that a killed pager left. It may have started a daemon, which has the lock for good.
	longestLeftCommand = 5 * time.Minute
	leftCommandPoll    = 100 * time.Millisecond
)

// A turn is a lock beside a pager's state, which its command inherits. A command outlives a pager that is killed,
// and the next pager must not deliver later reports before it.
type turn struct{ lock *os.File }

// awaitTurn returns once no earlier command runs.
func (s *session) awaitTurn(state string) (turn, error) {
	path, err := disk.FollowLinks(state)
	if err != nil {
		return turn{}, err
	}
	path += ".exec"
	for waited := time.Duration(0); ; waited += leftCommandPoll {
		lock, err := disk.LockBeside(path, "command")
		switch {
		case !errors.Is(err, disk.ErrInUse):
			return turn{lock}, err
		case waited == 0:
			s.note("warning: waiting up to %v for the --exec of an earlier pager to end", longestLeftCommand)
		case waited >= longestLeftCommand:
			if err := os.Remove(path + ".lock"); err != nil {
				return turn{}, err
			}
		}
		if err := pause.For(s.ctx, leftCommandPoll); err != nil {
			return turn{}, err
		}
	}
}

func (t turn) passTo(cmd *exec.Cmd) { cmd.ExtraFiles = []*os.File{t.lock} }

// end also takes the lock from anything that the command has left running.
func (t turn) end() {
	_ = unix.Flock(int(t.lock.Fd()), unix.LOCK_UN) // or else the next delivery waits
	_ = t.lock.Close()
}
