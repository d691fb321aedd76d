package api

import (
	"net"
	"testing"
	"time"
)

// The deadline of a write can tell a slow reader from a stopped one only if a little reading lets the write go on.
func TestALittleReadingWakesTheWriter(t *testing.T) {
	listener := must(Listen("127.0.0.1:0"))
	reader := must(net.Dial("tcp", listener.Addr().String()))
	writer := must(listener.Accept())
	t.Cleanup(func() { _, _, _ = listener.Close(), reader.Close(), writer.Close() })
	queued, chunk := 0, make([]byte, chunkBytes)
	for n := chunkBytes; n == chunkBytes; queued += n {
		_ = writer.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		n, _ = writer.Write(chunk)
	}
	if slowly := 20_000 * int(patience/time.Second); queued > slowly {
		t.Errorf("%d bytes are queued, and a reader at 20 KB/s takes %d within the deadline", queued, slowly)
	}
}
