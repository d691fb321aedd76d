//go:build linux

package test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tallowreach.example/echomem/test/lab"
)

// serveNames answers each question for the address of nodeN.lab.test with 127.1.0.N.
func serveNames(conn net.PacketConn) {
	const header = 12
	for buffer := make([]byte, 1500); ; {
		n, from, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		end := header + bytes.IndexByte(buffer[header:n], 0) + 5 // the name, its type and its class
		reply := bytes.Clone(buffer[:end])
		copy(reply[2:], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0})
		var host byte
		if _, err := fmt.Sscanf(string(reply[header+1:]), "node%d", &host); err == nil && reply[end-3] == 1 {
			reply[7] = 1
			reply = append(reply, 0xc0, header, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 1, 0, host)
		}
		_, _ = conn.WriteTo(reply, from)
	}
}

// Every lookup takes the resolver's 5 s, which is longer than a dial may.
func TestALabStartsWhileItsFirstNameserverIsDead(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		dead, err := net.ListenPacket("udp", "127.0.0.53:53")
		must(t, err)
		live, err := net.ListenPacket("udp", "127.0.0.54:53")
		must(t, err)
		defer func() { _, _ = dead.Close(), live.Close() }()
		go serveNames(live)
		settings := filepath.Join(t.TempDir(), "resolv.conf")
		must(t, os.WriteFile(settings, []byte("nameserver 127.0.0.53\nnameserver 127.0.0.54\n"), 0o600))
		must(t, syscall.Mount(settings, "/etc/resolv.conf", "", syscall.MS_BIND, ""))

		nodes := sized(6, 20)
		port := lab.FreePorts(t, 2*nodes)
		var members strings.Builder
		for i := range nodes {
			fmt.Fprintf(&members, "n%d node%d.lab.test:%d agent%d\n", i, i+1, port+2*i+1, i)
		}
		l := foundFrom(t, members.String())
		l.Start(l.All()...)
		l.Found(0)
		awaitWhole(l)
		agentOf(t, l, 0, 0).publish(observation("s"))
	})
}
