package sigtables

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// It runs itself again with pids of its own, where it can choose the next one. There a child listens and exits, and another takes its pid.
func TestTablesAreNotTakenOnTheWordOfAReusedPid(t *testing.T) {
	h := newHost(t)
	again := func(role string) *exec.Cmd {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "ROLE="+role)
		return cmd
	}
	switch os.Getenv("ROLE") {
	case "listener":
		h.must(unix.Listen(3, 1))
	case "heir":
		_, _ = io.ReadAll(os.Stdin)
	case "host":
		h.must(unix.Mount("proc", "/proc", "proc", 0, ""))
		s := h.newNode()
		listener := h.takeName(s)
		socket, err := listener.File()
		h.must(err)
		child, heir := again("listener"), again("heir")
		child.ExtraFiles = []*os.File{socket}
		h.must(child.Run())
		_, err = heir.StdinPipe()
		h.must(errors.Join(err, os.WriteFile("/proc/sys/kernel/ns_last_pid", fmt.Append(nil, child.Process.Pid-1), 0), heir.Start()))
		if !reaches(child.Process.Pid, s.Dir) { // a new thread of this process does as well as the heir
			t.Fatal("the pid was not reused")
		}
		withDescriptor(listener, func(fd int) { h.must(unix.SetNonblock(fd, true)) }) // handing it to a child undid that
		go serve(listener, func() *image { return &image{file: os.Stdout} })
		if _, err := fetch(t.Context(), s.address, s.Dir); !errors.Is(err, errStranger) {
			t.Errorf("fetching gives %v", err)
		}
	default:
		host := again("host")
		host.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS}
		if said, err := host.CombinedOutput(); errors.Is(err, unix.EPERM) {
			t.Skip("it needs root")
		} else if err != nil {
			t.Errorf("%v: %s", err, said)
		}
	}
}
