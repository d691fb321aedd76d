//go:build linux

package lab

import (
	"net"
	"strconv"
	"testing"
)

func TestAListenerInsideABlockIsSeen(t *testing.T) {
	first := FreePorts(t, 10)
	listener, err := net.Listen("tcp", "127.1.0.12:"+strconv.Itoa(first+9))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	if !anyListener(t, first, 10) || anyListener(t, first, 9) {
		t.Error("the tenth port is taken, and no other")
	}
}
