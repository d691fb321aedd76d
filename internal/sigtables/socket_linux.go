package sigtables

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// acceptPause is the wait after a failure to accept, as when the process has no descriptor left.
const acceptPause = 100 * time.Millisecond

var errStranger = errors.New("the process that offers them is another user's, or cannot be shown to reach this node's folder")

// serve sends one byte, with the current image's descriptor, to each of this user's processes that connects. It reads nothing.
func serve(listener *net.UnixListener, current func() *image) {
	for {
		conn, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		_, ours := peerOf(conn)
		if offered := current(); ours && offered != nil {
			withDescriptor(offered.file, func(fd int) { _, _, _ = conn.WriteMsgUnix([]byte{0}, unix.UnixRights(fd), nil) }) // the peer asks again
		}
		_ = conn.Close()
	}
}

// fetch returns the file that a host's maker offers.
func fetch(ctx context.Context, address *net.UnixAddr, dir string) (*os.File, error) {
	conn, err := net.DialUnix(address.Net, nil, address) // which never waits
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, refreshEvery)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	file, err := receive(conn)
	if err != nil {
		return nil, err
	}
	if pid, ours := peerOf(conn); !ours || !reaches(pid, dir) || !peerLives(conn) {
		return nil, errors.Join(errStranger, file.Close())
	}
	return file, nil
}

func receive(conn *net.UnixConn) (*os.File, error) {
	control := make([]byte, unix.CmsgLen(4)) // the kernel closes any descriptor after the first
	_, length, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:length])
	for _, message := range messages {
		if fds, _ := unix.ParseUnixRights(&message); len(fds) > 0 {
			return os.NewFile(uintptr(fds[0]), "shared tables"), nil
		}
	}
	return nil, errors.New("the maker sent no file")
}

// peerOf returns the process at the other end, and whether it runs as this one's user.
func peerOf(conn *net.UnixConn) (pid int, ours bool) {
	withDescriptor(conn, func(fd int) {
		if peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			pid, ours = int(peer.Pid), int(peer.Uid) == os.Geteuid()
		}
	})
	return pid, ours
}

// peerLives reports whether the process at the other end still has its pid, so that what was learnt by that number was of it.
// Linux before 6.5 cannot tell.
func peerLives(conn *net.UnixConn) (lives bool) {
	withDescriptor(conn, func(fd int) {
		if process, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEERPIDFD); err == nil {
			lives = unix.PidfdSendSignal(process, 0, nil, 0) == nil
			_ = unix.Close(process)
		}
	})
	return lives
}

// reaches reports whether a process sees the same folder at a path. One in another container may share our user and network, but not that.
func reaches(pid int, dir string) bool {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	ours, ourErr := os.Stat(dir)
	if err != nil || ourErr != nil {
		return false
	}
	root, err := os.OpenRoot(fmt.Sprintf("/proc/%d/root", pid)) // so that no link of theirs leads back to our folder
	if err != nil {
		return false
	}
	defer func() { _ = root.Close() }()
	theirs, err := root.Stat("." + dir)
	return err == nil && os.SameFile(ours, theirs)
}

// withDescriptor calls use, unless the socket or file is closed.
func withDescriptor(open syscall.Conn, use func(fd int)) {
	if raw, err := open.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
