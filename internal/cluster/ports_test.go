package cluster

import (
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"testing"
)

// A child holds copies of its parent's sockets from fork until exec.
func TestProbingAPortLeavesItFreeWhileProcessesStart(t *testing.T) {
	port, release, err := ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	var starting sync.WaitGroup
	for range 4 {
		starting.Go(func() {
			for range 20 {
				_ = exec.Command(os.DevNull).Run() // the fork is all that matters
			}
		})
	}
	done := make(chan struct{})
	go func() { starting.Wait(); close(done) }()
	for address := net.JoinHostPort(DefaultHost, strconv.Itoa(port)); ; {
		if !canListen(address) {
			t.Fatal("a probe found the port taken by an earlier probe")
		}
		select {
		case <-done:
			return
		default:
		}
	}
}

func TestReservedPortsDoNotOverlap(t *testing.T) {
	taken := map[int]bool{}
	for range 40 {
		first, release, err := ReservePorts(40)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(release)
		for port := first; port < first+40; port++ {
			if taken[port] {
				t.Fatalf("port %d was handed out twice", port)
			}
			taken[port] = true
		}
	}
}
