package mesh

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/release"
)

// roguePatience is how long a rogue waits for the node.
const roguePatience = 30 * time.Second

// rogue is a link on which the test speaks for an enrolled node.
type rogue struct {
	*node
	conn *tls.Conn
}

// labWithRogue returns two running nodes and the last in rank, which the test plays.
func labWithRogue(t *testing.T) (l *lab, honest []*node, enrolled *node) {
	l = newLab(t, 3)
	honest, enrolled = l.startWithRogue()
	return l, honest, enrolled
}

func (l *lab) startWithRogue() (honest []*node, enrolled *node) {
	l.start(l.nodes...)
	l.nodes[2].stop()
	return l.nodes[:2], l.nodes[2]
}

// call connects to a node, and returns nil if that fails.
func (n *node) call(to *node, registry *identity.Registry) *rogue {
	settings, err := identity.NewTLS(registry, n.key)
	n.lab.must(err)
	conn, err := tls.Dial("tcp", to.address, settings.Client(to.key.Name()))
	if err != nil {
		return nil
	}
	n.lab.t.Cleanup(func() { _ = conn.NetConn().Close() })
	n.lab.must(conn.SetDeadline(time.Now().Add(roguePatience)))
	return &rogue{n, conn}
}

// open makes a link in the proper way.
func (n *node) open(to *node, purpose wire.Purpose) *rogue {
	r := n.call(to, n.lab.Registry())
	r.send(&wire.Hello{Lowest: wire.LowestVersion, Highest: wire.HighestVersion + 1, Level: release.Level, Purpose: purpose, Ready: true, Trusted: true, Process: 2, Records: to.registry.View().Digest()})
	if purpose == wire.Tree {
		r.send(&wire.Join{Tree: n.treeBelow(to)})
		await[*wire.Join](r)
	}
	return r
}

// treeBelow returns a tree in which n may be a child of another node. Each has a host of its own.
func (n *node) treeBelow(to *node) uint8 {
	var hosts []string
	for _, o := range n.lab.nodes {
		hosts = append(hosts, o.host())
	}
	slices.Sort(hosts)
	second := func(o *node) bool { return o.host() > hosts[(len(hosts)-1)/2] }
	if second(n) == second(to) && slices.Index(n.lab.nodes, n) > slices.Index(n.lab.nodes, to) || second(n) && !second(to) {
		return 0
	}
	return 1
}

func (n *node) host() string {
	host, _, _ := net.SplitHostPort(n.address)
	return host
}

func frameOf(m wire.Message) []byte {
	frame, _ := wire.Append(nil, m, nil)
	return frame
}

func packed(blocks ...claim.Block) wire.Blocks { return wire.Pack(nil, blocks) }

func (r *rogue) read() (wire.Message, error) {
	return wire.Read(r.conn, func(size int) []byte { return make([]byte, size) })
}

// blocksIn counts the blocks of a Supply.
func (r *rogue) blocksIn(message wire.Message) int {
	supply, ok := message.(*wire.Supply)
	if !ok {
		return 0
	}
	blocks, err := supply.Blocks.Unpack(nil)
	r.lab.must(err)
	return len(blocks)
}

// send ignores errors, because the node may hang up at any point.
func (r *rogue) send(m wire.Message) { _, _ = r.conn.Write(frameOf(m)) }

// keepTalking keeps the link from being dropped for silence, as it would be 3 s after the node began a pull on it.
func (r *rogue) keepTalking() {
	go func() {
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = r.conn.Write(frameOf(&wire.Records{}))
		}
	}()
}

// answer takes part in the node's own pull, as a peer that holds so much.
func (r *rogue) answer(compare *wire.Compare, held *reconcile.Memory, first *wire.Heartbeat) {
	answer, err := held.Tree().Answer(compare.Request)
	r.lab.must(err)
	compared := &wire.Compared{Answer: answer}
	if compare.First {
		compared.Heartbeat = first
	}
	r.send(compared)
}

// nextSupply returns how many blocks the next Supply has. It answers the node's own pulls, one of which would otherwise end the link.
func (r *rogue) nextSupply() (blocks int, err error) {
	r.lab.must(r.conn.SetDeadline(time.Now().Add(roguePatience)))
	for blocks == 0 && err == nil {
		var message wire.Message
		message, err = r.read()
		if compare, ok := message.(*wire.Compare); ok {
			r.answer(compare, reconcile.NewMemory(), &wire.Heartbeat{})
		}
		blocks = r.blocksIn(message)
	}
	return blocks, err
}

func await[M wire.Message](r *rogue) M {
	r.lab.t.Helper()
	for {
		message, err := r.read()
		r.lab.must(err)
		if m, ok := message.(M); ok {
			return m
		}
	}
}

// awaitHangUp reads until the node closes the link, and returns how many messages came.
func (r *rogue) awaitHangUp() (messages int) {
	r.lab.t.Helper()
	for ; ; messages++ {
		if _, err := r.read(); errors.Is(err, os.ErrDeadlineExceeded) {
			r.lab.t.Fatal("the link stayed open")
		} else if err != nil {
			return messages
		}
	}
}

// stillWorks checks that the honest nodes hold just so many claims, and go on trading.
func (l *lab) stillWorks(claims int, honest []*node) {
	l.t.Helper()
	for _, n := range honest {
		n.publish(1, 10)
	}
	l.agree(claims+len(honest), honest...)
}

func TestBadBlocksEndTheLinkAndChangeNothing(t *testing.T) {
	for name, spoil := range map[string]func(l *lab, by *node) claim.Block{
		"forged signature": func(l *lab, by *node) claim.Block {
			block, _ := l.seal(l.observation(l.nodes[0].agent, 10), by.agent)
			return block
		},
		"non-canonical bytes": func(l *lab, by *node) claim.Block {
			block, _ := l.seal(l.observation(by.agent, 10), by.agent)
			head := block.Payload[0] // the same length, written in two bytes
			block.Payload = slices.Concat([]byte{head&0xe0 | 24, head & 0x1f}, block.Payload[1:])
			return block
		},
		"another lab": func(l *lab, by *node) claim.Block {
			c := l.observation(by.agent, 10)
			c.Lab[0]++
			block, _ := l.seal(c, by.agent)
			return block
		},
		"unknown enrolment": func(l *lab, by *node) claim.Block {
			c := l.observation(by.agent, 10)
			c.Enrolment[0]++
			block, _ := l.seal(c, by.agent)
			return block
		},
		"no claim at all": func(*lab, *node) claim.Block { return claim.Block{} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, honest, enrolled := labWithRogue(t)
			r := enrolled.open(honest[0], wire.Tree)
			r.send(&wire.Stream{Blocks: packed(spoil(l, enrolled))})
			r.awaitHangUp()
			if refused := honest[0].store.Stats().Refused; refused != 1 {
				t.Errorf("%d blocks were refused", refused)
			}
			l.stillWorks(0, honest)
		})
	}
}

func TestBadFramesEndTheLink(t *testing.T) {
	foreign := identitytest.NewLab(t).AddAgent("stranger", "nowhere").Record()
	for name, frame := range map[string][]byte{
		"oversized":            {0x7f, 0xff, 0xff, 0xff, 8},
		"a field cut short":    {0, 0, 0, 3, 11, 1<<3 | 2, 9},
		"a second hello":       frameOf(&wire.Hello{Lowest: wire.LowestVersion, Highest: wire.HighestVersion, Purpose: wire.Tree}),
		"a wave from outside":  frameOf(&wire.Stream{}),
		"an unasked answer":    frameOf(&wire.Confirmed{Held: []wire.Holding{wire.Accepted}}),
		"an unasked supply":    frameOf(&wire.Supply{Blocks: packed(claim.Block{})}),
		"a garbled comparison": frameOf(&wire.Compare{Request: []byte{1, 2, 3}}),
		"a foreign record":     frameOf(&wire.Records{Records: [][]byte{foreign}}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, honest, enrolled := labWithRogue(t)
			r := enrolled.open(honest[0], wire.Repair)
			_, _ = r.conn.Write(frame)
			l.must(r.conn.SetDeadline(time.Now().Add(5 * time.Second))) // sooner than an idle link is closed
			r.awaitHangUp()
			l.stillWorks(0, honest)
		})
	}
}

func TestStrangersGetNothing(t *testing.T) {
	t.Parallel()
	l, honest, enrolled := labWithRogue(t)
	beforeRevocation := l.Registry()
	linked := enrolled.open(honest[0], wire.Tree)
	_, err := honest[0].registry.Add(l.RevokeNode(enrolled.key.Name()))
	l.must(err)
	linked.awaitHangUp()
	unenrolled := &node{lab: l, key: identitytest.NewLab(t).AddNode(honest[1].key.Name(), "")}
	for _, n := range []*node{enrolled, unenrolled} {
		if r := n.call(honest[0], beforeRevocation); r != nil && r.awaitHangUp() > 0 {
			t.Errorf("%s was spoken to", n.key.Name())
		}
	}
	plain, err := net.Dial("tcp", honest[0].address)
	l.must(err)
	defer func() { _ = plain.Close() }()
	l.stillWorks(0, honest) // beside a caller that says nothing
}

func TestExtremeClocksAndInventedParents(t *testing.T) {
	t.Parallel()
	l, honest, enrolled := labWithRogue(t)
	var blocks []claim.Block
	for _, at := range []uint64{0, uint64(time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC).UnixMicro())} {
		c := l.observation(enrolled.agent, 10)
		c.At = at
		block, _ := l.seal(c, enrolled.agent)
		blocks = append(blocks, block)
	}
	orphan, orphanID := l.seal(claim.Claim{
		Kind: claim.Relay, Lab: l.id, Enrolment: enrolled.agent.Enrolment(), Parents: []claim.ID{{39: 1}},
	}, enrolled.agent)
	for range 3 { // one orphan, over several links
		r := enrolled.open(honest[0], wire.Copy)
		r.send(&wire.Confirm{IDs: []claim.ID{orphanID}, Blocks: packed(append(blocks, orphan)...)})
		if await[*wire.Confirmed](r).Held[0] != wire.Pooled {
			t.Error("an orphan was not confirmed as pending")
		}
	}
	r := enrolled.open(honest[0], wire.Tree)
	ones := slices.Repeat([]byte{255}, 1000)
	r.send(&wire.Stream{Gap: math.MaxUint64, Heartbeat: &wire.Heartbeat{Clock: math.MaxInt64, Echo: math.MaxInt64, Members: ones, Ages: ones}})
	l.stillWorks(2, honest)
	if here, there := honest[0].store.Stats().Pending, honest[1].store.Stats().Pending; here != 1 || there != 0 {
		t.Errorf("%d claims wait where the orphan was sent, and %d on its peer", here, there)
	}
}

// A ready peer that lists claims and never supplies them must not make a node ready, nor keep it from an honest peer.
func TestFalseFingerprintsAndWithholding(t *testing.T) {
	for name, supply := range map[string]func(*rogue){
		"silence": func(*rogue) {},
		"other blocks": func(r *rogue) {
			block, _ := r.lab.seal(r.lab.observation(r.agent, 10), r.agent)
			r.send(&wire.Supply{Last: true, Blocks: packed(block)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLab(t, 3)
			n, invented := l.nodes[0], reconcile.NewMemory()
			invented.Insert(claim.ID{7: 1})
			l.start(l.nodes...)
			for _, n := range l.nodes {
				n.stop()
			}
			n.restart(false)
			r := l.nodes[2].open(n, wire.Repair)
			for {
				message, err := r.read()
				l.must(err)
				if compare, ok := message.(*wire.Compare); ok {
					r.answer(compare, invented, &wire.Heartbeat{Echo: math.MaxInt64, Ready: true, Ages: []byte{1, 1, 1}})
				} else if _, ok := message.(*wire.Fetch); ok {
					break
				}
			}
			supply(r)
			r.awaitHangUp()
			if n.mesh.Status().Ready {
				t.Fatal("ready without what the peer listed")
			}
			l.nodes[1].restart(false)
			l.eventually("ready", func() bool { return n.mesh.Status().Ready })
		})
	}
}

func heapInUse() uint64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// It is not parallel, because it measures the whole process.
func TestAPeerThatStopsReadingCostsBoundedMemoryAndDelaysNobody(t *testing.T) {
	l := newLab(t, 3)
	l.keepPlain = func() bool { return true } // or a store may be making a dictionary, which takes more than the limit here
	honest, enrolled := l.startWithRogue()
	child := enrolled.open(honest[0], wire.Tree)
	var ids []claim.ID
	for range 10 {
		ids = append(ids, honest[1].publish(50, 64<<10)...)
		child.send(&wire.Stream{})
	}
	l.agree(len(ids), honest...)

	slices.SortFunc(ids, claim.ID.Compare)
	var everything wire.Fetch
	for _, id := range ids {
		everything.Prefixes = append(everything.Prefixes, wire.PrefixOf(id))
	}
	before := heapInUse()
	for range 20 {
		greedy := enrolled.open(honest[0], wire.Repair)
		for range 100 { // 3 GB on each link
			greedy.send(&everything)
		}
	}
	l.stillWorks(len(ids), honest)
	for range 10 { // a queue with no bound takes a moment to grow, and goes with its link
		if after := heapInUse(); after > before+64<<20 {
			t.Fatalf("the heap grew from %d to %d bytes", before, after)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestAFetchEndsThePeersPullOnAnotherLink(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.keepPlain = func() bool { return true } // or the node may offer a dictionary, and supply nothing until that is answered
	honest, enrolled := l.startWithRogue()
	ids := honest[0].add(400, 64<<10)
	slices.SortFunc(ids, claim.ID.Compare)
	var everything wire.Fetch
	for _, id := range ids {
		everything.Prefixes = append(everything.Prefixes, wire.PrefixOf(id))
	}
	fetch := func() (r *rogue, supplied int) {
		r = enrolled.open(honest[0], wire.Repair)
		r.keepTalking()
		r.send(&everything)
		supplied, err := r.nextSupply()
		l.must(err)
		return r, supplied
	}
	takeTheRest := func(r *rogue, supplied int) (err error) {
		for blocks := 0; supplied < len(ids) && err == nil; supplied += blocks {
			r.send(&wire.Taken{})
			blocks, err = r.nextSupply()
		}
		return err
	}
	former, suppliedBefore := fetch()
	l.must(takeTheRest(fetch()))
	if err := takeTheRest(former, suppliedBefore); err == nil {
		t.Fatal("both pulls were served")
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the first link stayed open")
	}
}

// costliestRequest returns the request with the longest answer in a pull of ids by a node that has none.
func (l *lab) costliestRequest(ids []claim.ID) (costliest []byte, answerBytes int) {
	source, empty := reconcile.NewMemory(), reconcile.NewMemory()
	for _, id := range ids {
		source.Insert(id)
	}
	for pull := reconcile.NewPull(1, reconcile.Window{}); !pull.Done(); {
		request, err := pull.Request(empty.Tree())
		l.must(err)
		answer, err := source.Tree().Answer(request)
		l.must(err)
		_, err = pull.Receive(empty.Tree(), answer)
		l.must(err)
		if len(answer) > answerBytes {
			costliest, answerBytes = request, len(answer)
		}
	}
	return costliest, answerBytes
}

func TestUnreadAnswersAreBoundedOverAllOfAPeersLinks(t *testing.T) {
	t.Parallel()
	l, honest, enrolled := labWithRogue(t)
	request, answerBytes := l.costliestRequest(honest[0].add(2000, 10))
	links := make([]*rogue, 4)
	for i := range links {
		links[i] = enrolled.open(honest[0], wire.Repair)
		for range 12 << 20 / answerBytes {
			links[i].send(&wire.Compare{Request: request})
		}
	}
	l.eventually("hung up", func() bool {
		return slices.ContainsFunc(links, func(r *rogue) bool {
			_, err := r.conn.Write(frameOf(&wire.Records{})) // so that no link is closed as idle
			return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
		})
	})
}
