package protocol

import "time"

// The tree's shape.
const (
	// fanOut keeps 1,111 nodes within three hops of the top.
	fanOut = 10
	// maxChildren leaves room for the orphans of a failed node.
	maxChildren = 3 * fanOut
)

// Waves and silence. Each step leaves the one before it room to be late.
const (
	// The top collects claims for between minWave and maxWave before it sends them down. It waits the longest from
	// fullWaveLoad, in claims a second times nodes.
	minWave      = time.Millisecond
	maxWave      = 150 * time.Millisecond
	fullWaveLoad = 20_000
	// Past crowdedLoad, in claims a second times the nodes on the top's own host, waves grow on to crowdedWave.
	crowdedLoad = 250_000
	crowdedWave = 300 * time.Millisecond
	// pushesPerWave limits how often a node passes on its children's claims.
	pushesPerWave = 5
	// topBeat is the longest gap between the top's waves.
	topBeat = 400 * time.Millisecond
	// ownBeat is when any other node stops waiting for a wave and sends its own, so that only the children of a
	// silent node, and not its whole subtree, look for a standby.
	ownBeat = 550 * time.Millisecond
	// minPatience is the silence after which a node also takes a standby. False alarms raise it to maxPatience.
	minPatience = 800 * time.Millisecond
	maxPatience = 2500 * time.Millisecond
	// patienceDecay is how long raised patience lasts before it is halved.
	patienceDecay = 30 * time.Second
	// maxSilence is when a silent link is dropped. A standby hides the wait.
	maxSilence = 5 * time.Second
	// reportEvery is the longest gap between a child's messages, rounded up to the next wave.
	reportEvery = 1500 * time.Millisecond
	// stallSlack is how late this node's own timer may be before it blames itself for its peers' silence.
	stallSlack = 100 * time.Millisecond
	// fullPeerWait is how long a node looks for a better peer before it lets one with a full store make it ready.
	fullPeerWait = 10 * time.Second
	// vouchingWait is the longest that a node which is level with a ready peer waits to reach a majority, and join its tree.
	vouchingWait = 2 * time.Second
	// pauseLimit is the pause after which what a node holds may be old.
	pauseLimit = 10 * time.Second
)

// Links.
const (
	// openTimeout runs from a dial to the end of the opening exchange.
	openTimeout = 6 * time.Second
	// dialHedge is how long one dial may go unanswered before another peer is dialled beside it.
	dialHedge = 150 * time.Millisecond
	// searchPause separates a top's passes over the lower ranks.
	searchPause = time.Second
	// rehomeAfter is how long a node stays under a makeshift uplink before it tries its parent in the heap.
	rehomeAfter = 5 * time.Second
	repairIdle  = 3 * time.Second
	copyIdle    = 30 * time.Second
	shunFor     = time.Minute

	maxDials        = 64
	maxLinks        = 512
	maxLinksPerPeer = 6
	recordsPerFrame = 1024
)

// Live claims.
const (
	// The ring keeps live claims for ringAge, within ringBytes. A new link replays the last replayAge of them.
	ringAge   = 5 * time.Second
	ringBytes = 32 << 20
	replayAge = 3 * time.Second
	// maxRecent caps the short ids in a Join or Welcome.
	maxRecent = 1 << 16
	// liveFrameBytes bounds the blocks in one Wave or Push, give or take one block.
	liveFrameBytes = 1 << 20
	// Claims that leave the pending pool travel as live ones up to releasesPerSecond, and as a backlog past it.
	releasesPerSecond = 5000
	maxOrphanFrames   = 3
	maxPooledSources  = 1 << 17
	// A pull of over mendingClaims shows that a heal or refill is under way, for bulkLasts.
	mendingClaims = 256
	bulkLasts     = time.Second
	nudgeEvery    = 100 * time.Millisecond
)

// Second copies.
const (
	// confirmHedge is how long a peer may take over a Confirm before another is asked as well.
	confirmHedge = 250 * time.Millisecond
	// confirmRetry is the wait before asking again about claims that a peer did not hold.
	confirmRetry = 50 * time.Millisecond
	// maxConfirms caps the unanswered Confirms on a link. Later requests share the next one, and its fsync.
	maxConfirms = 2
	// MaxConfirmIDs is the most ids that one confirmation, or one message, may name.
	MaxConfirmIDs = 4096
	maxCopyLinks  = 4
	maxWanted     = 256
)

// Repair.
const (
	// A ready node's pulls leave the clocks from skipBehind ago to skipAhead hence to the tree.
	skipBehind = 2 * time.Second
	skipAhead  = time.Second
	// Rounds come every roundEvery, or every busyRoundEvery while they find claims or the tree cannot be relied on.
	roundEvery     = 5 * time.Second
	busyRoundEvery = time.Second
	// upRoundEvery is the least gap between the rounds that go to the uplink in place of a random peer.
	upRoundEvery = 15 * time.Second
	wantEvery    = 100 * time.Millisecond
	// inFlight is how long a round within the tree waits before it fetches what it has found.
	inFlight = 700 * time.Millisecond
	// A pass over the nodes that are absent from the tree takes at most sweepEvery, in steps of sweepStep.
	// Nodes other than a top rest for sweepPause between passes.
	sweepEvery = 16 * time.Second
	sweepPause = 3 * time.Second
	sweepStep  = 250 * time.Millisecond
	// pullStall is how long a pull waits for the peer's next frame.
	pullStall = 3 * time.Second
	// After a split of over longSplit, a node tries for partnerWait to reach its partner on the other side.
	longSplit   = 30 * time.Second
	partnerWait = 3 * time.Second
	// pullTurn is how long a pull may keep others waiting, and as long again for each bulkClaims that it brings.
	pullTurn  = 10 * time.Second
	pullRetry = time.Second
	// notablePull is how long a pull must take to be logged.
	notablePull = time.Second
	// maxSuspicion, with no gap of over suspicionLasts, has an uplink replaced for withholding.
	maxSuspicion   = 4
	suspicionLasts = 15 * time.Second

	// maxOffered caps the offers that wait on a link, at either end.
	maxOffered = 64 << 10
	// bulkClaims is the size from which a pull is taken to be catching up, not mending.
	bulkClaims  = 4096
	supplyBytes = 2 << 20
	// fetchAhead is how many fetched blocks may be outstanding before a pull stops comparing.
	fetchAhead = 32 << 10
	maxFetch   = 16 << 10
	// maxRequested caps the ids queued for one link. It leaves room for fetchAhead and one more answer.
	maxRequested = 128 << 10
)
