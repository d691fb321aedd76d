package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pause"
)

const (
	// longestLeftCommand bounds the wait for a command that a killed pager left.
	longestLeftCommand = 5 * time.Minute
	leftCommandPoll    = 100 * time.Millisecond
)

// A turn is a lock beside a pager's state, which is held while its command runs. A command outlives a pager that is killed,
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

// keepTurn is a script that is told a process id, and lives on after its input has ended for as long as that process runs.
// One that has ended may never be reaped, and is then in the state Z.
const keepTurn = `read -r pid || exit
read -r _
while kill -0 "$pid"; do
	read -r stat <"/proc/$pid/stat"
	case $stat in *") Z "*) exit 0 ;; esac
	sleep 0.1
done`

// run runs a command. Another process keeps the lock meanwhile, since the command's own descriptors are its user's.
func (t turn) run(cmd *exec.Cmd) error {
	keeper := exec.Command("sh", "-c", keepTurn)
	keeper.ExtraFiles = []*os.File{t.lock}
	input, err := keeper.StdinPipe()
	if err != nil {
		return err
	}
	if err := keeper.Start(); err != nil {
		return err
	}
	defer func() {
		_ = keeper.Process.Kill()
		_ = keeper.Wait() // which closes input
	}()
	if err := cmd.Start(); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(input, cmd.Process.Pid) // the report goes out even if the keeper has died
	return cmd.Wait()
}

func (t turn) end() { _ = t.lock.Close() }
