package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// A flood is plain observations, each of a new finding, at a steady rate that may be many times what the lab can take.
// It has agents of its own, so the seeded traffic beside it shows how quiet agents fare. To be cheap, it writes its
// requests by hand and only counts what the replies say.
type flood struct {
	run *run

	mu sync.Mutex
	// These count the claims that were due in the timed span, by outcome.
	outcomes map[string]*Histogram
	// stored is all that got a 201, and inSpan those that got it in the timed span.
	stored, inSpan int

	// shared has the whole milliseconds that a claim of the seeded traffic may have as its clock.
	shared sync.Map
}

// A node's flood keeps at most so many requests under way, and the lab's mostOpen. One that is due beyond that is unsent.
const mostOpenOnANode, mostOpen = 1000, 15_000

// floodBody makes a block of about the seeded traffic's mean size.
var floodBody = strings.Repeat("heap overflow in frame seven ", 17)

// A floodConn is one connection, for one request at a time.
type floodConn struct {
	net.Conn
	in         *bufio.Reader
	head, body []byte
	reply      bytes.Buffer
}

// sendAll floods the first FloodNodes nodes from the start of the warm-up, and waits for the last answer.
func (f *flood) sendAll(ctx context.Context) {
	nodes := f.run.nodes
	if n := f.run.FloodNodes; n > 0 {
		nodes = nodes[:min(n, len(nodes))]
	}
	var flying sync.WaitGroup
	defer flying.Wait()
	queues, open := make([]chan int, len(nodes)), make([]int, len(nodes))
	for i := range queues {
		queues[i] = make(chan int)
		defer close(queues[i])
	}
	for k := 0; f.due(k) < f.run.Warmup+f.run.Duration && sleepUntil(ctx, f.run.start.Add(f.due(k))); k++ {
		i := k % len(nodes)
		select {
		case queues[i] <- k:
			continue
		default:
		}
		if open[i] >= min(mostOpenOnANode, mostOpen/len(nodes)) {
			f.record(k, unsent, f.run.FloodBatch)
			continue
		}
		open[i]++
		flying.Go(func() {
			c := new(floodConn)
			defer c.close()
			for k, more := k, true; more; k, more = <-queues[i] {
				f.send(ctx, c, nodes[i], k/len(nodes)%f.run.FloodAgents, k)
			}
		})
	}
}

// due returns when the kth request is due.
func (f *flood) due(k int) time.Duration {
	return time.Duration(float64(k) * float64(f.run.FloodBatch) / f.run.Flood * float64(time.Second))
}

func (f *flood) send(ctx context.Context, c *floodConn, node *member, agent, k int) {
	path, claims := "/v1/claims", f.run.FloodBatch
	if claims > 1 {
		path += "/batch"
	}
	c.body = f.appendRequest(c.body[:0], k)
	status, err := c.post(ctx, node.API, path, node.Agents[agent].Token)
	switch {
	case err != nil:
		c.close()
		f.record(k, unanswered, claims)
	case status >= http.StatusMultipleChoices:
		f.record(k, f.run.failure(node, &client.Problem{Status: status, Detail: c.reply.String()}), claims)
	default:
		stored := bytes.Count(c.reply.Bytes(), []byte(`"status":"stored"`))
		f.record(k, string(client.Stored), stored)
		f.record(k, "not stored twice", claims-stored)
	}
}

// appendRequest dates claims at the whole millisecond in which they are due, by which a feed's reader knows them.
func (f *flood) appendRequest(b []byte, k int) []byte {
	at := f.run.start.Add(f.due(k)).Truncate(time.Millisecond).UTC().Format(time.RFC3339Nano)
	before := fmt.Sprintf(`{"kind":"observe","verdict":"seen","default_at":"%s","subject":"flood %x %x `, at, f.run.start.UnixMilli(), k)
	item := func(b []byte, i int) []byte {
		b = strconv.AppendInt(append(b, before...), int64(i), 16)
		return append(append(append(b, `","body":"`...), floodBody...), `"}`...)
	}
	if f.run.FloodBatch == 1 {
		return item(b, 0)
	}
	b = item(append(b, `{"claims":[`...), 0)
	for i := 1; i < f.run.FloodBatch; i++ {
		b = item(append(b, ','), i)
	}
	return append(b, "]}"...)
}

// expect is told the time of each seeded claim before it is sent. Its clock is that, or a few microseconds more if it must follow another.
func (f *flood) expect(at uint64) {
	const ms, slack = 1000, 32
	if whole := (at + slack) / ms * ms; whole >= at {
		f.shared.Store(whole, true)
	}
}

// owns reports whether a claim with this clock can only be the flood's.
func (f *flood) owns(clock uint64) bool {
	if clock%1000 != 0 {
		return false
	}
	_, shared := f.shared.Load(clock)
	return !shared
}

func (f *flood) record(k int, outcome string, claims int) {
	now, due := time.Since(f.run.start), f.due(k)
	f.mu.Lock()
	defer f.mu.Unlock()
	if outcome == string(client.Stored) {
		f.stored += claims
		if now >= f.run.Warmup && now < f.run.Warmup+f.run.Duration {
			f.inSpan += claims
		}
	}
	if due < f.run.Warmup || claims == 0 {
		return
	}
	if f.outcomes[outcome] == nil {
		f.outcomes[outcome] = new(Histogram)
	}
	f.outcomes[outcome].AddMany(now-due, claims)
}

// post sends body, and leaves the answer in reply.
func (c *floodConn) post(ctx context.Context, api, path, token string) (status int, err error) {
	if c.Conn == nil {
		if err := c.dial(ctx, api); err != nil {
			return 0, err
		}
	}
	if err := c.SetDeadline(time.Now().Add(floodTimeout)); err != nil {
		return 0, err
	}
	_, host, _ := strings.Cut(api, "://")
	c.head = fmt.Appendf(c.head[:0], "POST %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", path, host, token, len(c.body))
	if _, err := (&net.Buffers{c.head, c.body}).WriteTo(c.Conn); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	c.reply.Reset()
	_, err = c.reply.ReadFrom(response.Body)
	if response.Close {
		c.close()
	}
	return response.StatusCode, err
}

func (c *floodConn) dial(ctx context.Context, api string) error {
	address, err := url.Parse(api)
	if err != nil {
		return err
	}
	conn, err := (&net.Dialer{Timeout: callTimeout}).DialContext(ctx, "tcp", address.Host)
	if err != nil {
		return err
	}
	if address.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: address.Hostname()})
	}
	c.Conn, c.in = conn, bufio.NewReader(conn)
	return nil
}

func (c *floodConn) close() {
	if c.Conn != nil {
		_ = c.Close()
		c.Conn = nil
	}
}
