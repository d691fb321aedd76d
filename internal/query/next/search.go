package next

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/severity"
)

const (
	// A round of a search ranks so many findings that are free, or passes so many of any sort.
	rankedInRound, passedInRound = 1024, 16 << 10
	// Having met mostDeferred that are not its to take at once, a search looks no further.
	mostDeferred = 4096
	mostWaiting  = 50
	// After so many rounds of rating, a search makes do with what has been rated, and leaves older findings to later calls.
	mostRatingRounds = 16
	// noticeTime is about how long a notice takes. After each headStart, twice as many nodes may take a finding.
	noticeTime = 1500 * time.Millisecond
	headStart  = 2 * noticeTime
)

// search is one Request on its way down a backlog: the most severe first, and the newest first within a level. Times are in µs.
type search struct {
	Request
	Work
	dealer        *Dealer
	agent         uint64
	interest      interest
	now, patience int64
	askingSince   int64

	rounds, ratingRounds int
	ratedAll, metWork    bool
	level                severity.Level
	reached              uint64 // the last finding of that level that it has passed
	given                map[uint64]bool
	bytes                int // of those
	deferred             []option
	left                 []*candidate // to others
	done                 bool

	// These are of the round in hand.
	view    *query.View
	backlog *backlog
	offers  map[uint32][]knownOffer // by key
	rivals  []uint64                // the other nodes that ask for such findings
}

type knownOffer struct {
	*offer
	local bool
}

// option is a candidate that too few are working on.
type option struct {
	*candidate
	// rank is how many come before this node. lead is by how much its score is above the best of the others', or below.
	rank int
	lead int64
}

// compare puts first what nobody has been offered, since an agent that is late may yet finish.
// Going by lead, a node takes from another's share what that one would come to last.
func (a option) compare(b option) int {
	return cmp.Or(cmp.Compare(a.offeredAt, b.offeredAt), cmp.Compare(a.rank, b.rank), cmp.Compare(b.lead, a.lead))
}

func newSearch(d *Dealer, r Request) *search {
	return &search{
		Request: r, dealer: d, agent: hashOf(r.Agent), interest: interestOf(r.Filter), now: r.Now.UnixMicro(), patience: r.Patience.Microseconds(),
		level: severity.Critical, reached: math.MaxUint64, given: map[uint64]bool{},
	}
}

func (s *search) full() bool { return len(s.Findings) >= s.Limit || s.bytes > query.MostPageBytes }

// round goes some way further, and sets done if that is enough.
func (s *search) round(v *query.View) (err error) {
	s.view = v
	if s.backlog, err = s.dealer.backlogOf(v, s.Filter, s.Now); err != nil {
		return err
	}
	own := s.dealer.own.all()
	s.learn(own)
	if s.rounds++; s.rounds == 1 {
		err = s.repeat(own)
	}
	s.done = s.full()
	if err != nil || s.done {
		return err
	}
	if s.ratingRounds < mostRatingRounds {
		if s.ratedAll, err = s.backlog.rate(v, &s.dealer.ratings); !s.ratedAll {
			s.ratingRounds++
			return err
		}
	}
	options, ended, err := s.gather()
	if err != nil {
		return err
	}
	if !s.metWork && ended && len(options) > 0 {
		s.Pause = s.pause(own)
	}
	s.metWork = s.metWork || len(options) > 0
	if s.Pause > 0 {
		s.done = true
		return nil
	}
	return s.take(options, ended)
}

// pause keeps agents that start together from all taking the same few findings. One that is at work already needs none.
func (s *search) pause(own []offer) time.Duration {
	if !s.Peers || slices.ContainsFunc(own, func(o offer) bool { return o.Agent == s.agent }) {
		return 0
	}
	asking := time.Duration(max(s.now-s.askingSince, 0)) * time.Microsecond
	return max(min(noticeTime, s.Patience)-asking, 0)
}

// take offers the best of a round's options.
func (s *search) take(options []option, ended bool) (err error) {
	slices.SortFunc(options, option.compare)
	for i := 0; i < len(options) && !s.full() && err == nil; i++ {
		if o := options[i]; o.offeredAt == 0 && o.rank < o.need {
			err = s.offer(o.candidate)
		} else {
			s.deferred = append(s.deferred, o)
		}
	}
	soon := false
	if settles := ended || len(s.deferred) >= mostDeferred; settles && err == nil {
		soon, err = s.takeDeferred()
	}
	s.done = s.full() || soon && !ended
	if ended && !s.done {
		s.descend()
	}
	return err
}

// descend goes on to the next level. Past the last it is done, or starts again if there is more to rate.
func (s *search) descend() {
	s.reached = math.MaxUint64
	switch {
	case s.level > severity.Note:
		s.level--
	case s.ratedAll:
		s.done = true
	default:
		s.level, s.ratingRounds, s.left = severity.Critical, 0, nil
	}
}

// learn gathers what this node and the others have offered.
func (s *search) learn(own []offer) {
	s.dealer.hear(s.Notices)
	s.offers, s.rivals = map[uint32][]knownOffer{}, nil
	note := func(offers []offer, local bool) {
		for i := range offers {
			o := &offers[i]
			s.offers[o.Key] = append(s.offers[o.Key], knownOffer{o, local})
		}
	}
	note(own, true)
	for _, h := range s.dealer.heard {
		note(h.Offers, false)
		if slices.ContainsFunc(h.Interests, s.interest.overlaps) {
			s.rivals = append(s.rivals, h.node)
		}
	}
}

// repeat gives again what is still left to the agent, with no more time for it, and forgets what it is done with.
func (s *search) repeat(own []offer) error {
	for _, o := range own {
		if o.Agent != s.agent || s.full() || !s.holds(&o) {
			continue
		}
		c, err := s.backlog.examine(s.view, o.finding)
		given := false
		if c != nil {
			given, err = s.give(c)
		}
		if err != nil {
			return err
		} else if !given && o.filter == s.Filter {
			s.dealer.own.remove(o)
		}
	}
	return nil
}

func (s *search) holds(o *offer) bool {
	return o.holds(s.now, s.patience, s.backlog.agent(o.Agent).spokeAt)
}

// gather returns a round's options, and whether their level has ended.
func (s *search) gather() (options []option, ended bool, err error) {
	for s.level > severity.Note && s.backlog.rated[s.level].Len() == 0 && len(s.deferred) == 0 {
		s.descend()
	}
	judged := &s.backlog.agent(s.agent).judged
	for passed := 0; passed < passedInRound && len(options) < rankedInRound; passed++ {
		var found bool
		if s.reached, found = s.backlog.rated[s.level].Prev(s.reached); !found {
			return options, true, nil
		} else if judged.Contains(s.reached) || s.given[s.reached] {
			continue
		}
		o, free, err := s.consider(s.reached)
		if err = cmp.Or(err, s.view.Pace(passed)); err != nil {
			return nil, false, err
		} else if free {
			options = append(options, o)
		}
	}
	return options, false, nil
}

// consider returns a finding as an option, if it is one. It is not if enough others are working on it.
func (s *search) consider(finding uint64) (o option, free bool, err error) {
	if own, err := s.startedByAgent(finding); own || err != nil {
		return o, false, err
	}
	if o.candidate, err = s.backlog.examine(s.view, finding); o.candidate == nil {
		return o, false, err
	}
	workers, here, err := s.workersOn(o.candidate)
	if err != nil {
		return o, false, err
	} else if workers >= o.need {
		o.passedAt = 0
		s.left = append(s.left, o.candidate)
		return o, false, nil
	}
	hadTurn := slices.Contains(o.holders, s.agent)
	if hadTurn {
		if owed, err := s.owedToAnother(o.candidate); owed || err != nil {
			s.left = append(s.left, o.candidate)
			return o, false, err
		}
	}
	if hadTurn && len(s.rivals) > 0 {
		here++
	}
	bug := keyOf(o.members[0])
	own, best := score(bug, s.dealer.node), int64(0)
	for _, rival := range s.rivals {
		other := score(bug, rival)
		if other > own {
			o.rank++
		}
		best = max(best, other)
	}
	// A node has a second turn only after all have had one.
	o.rank, o.lead = o.rank+here*(len(s.rivals)+1), own-best
	return o, true, nil
}

// startedByAgent spares a busy reporter the reading of its own findings' claims.
func (s *search) startedByAgent(finding uint64) (bool, error) {
	if s.backlog.candidates[finding] != nil || s.view.WasDropped(finding) {
		return false, nil
	}
	first, err := s.view.Index.Row(finding)
	if err != nil || first.Role == counting.Copy || s.view.SignerTable.Name(first.Signer) != s.Agent {
		return false, err
	}
	s.backlog.agent(s.agent).judged.Add(finding)
	return true, nil
}

func score(key uint32, node uint64) int64 {
	var hash rand.PCG
	hash.Seed(node, uint64(key))
	return int64(hash.Uint64() >> 1)
}

// workersOn counts the other agents to which a candidate or a member of its group is left, and those of them that are on this node.
func (s *search) workersOn(c *candidate) (workers, here int, err error) {
	var offers []knownOffer
	for _, member := range c.members {
		offers = append(offers, s.offers[keyOf(member)]...)
	}
	for _, o := range offers {
		c.offeredAt = max(c.offeredAt, o.At)
		if o.Agent == s.agent || !s.holds(o.offer) {
			continue
		}
		finished, err := s.backlog.judged(s.view, c, o.Agent)
		if err != nil {
			return 0, 0, err
		} else if finished {
			continue
		}
		workers++
		if o.local {
			here++
		}
	}
	return workers, here, nil
}

// countWaiting counts some of those left to others that the agent could take.
func (s *search) countWaiting() error {
	for i := 0; i < len(s.left) && s.Waiting < mostWaiting; i++ {
		spared, err := s.backlog.spared(s.view, s.left[i], s.agent)
		if err != nil {
			return err
		} else if !spared {
			s.Waiting++
			s.left[i].noteWait(s.agent, s.now)
		}
	}
	return nil
}

// takeDeferred makes up for a short answer with what others have had the time to take or to finish.
// It reports whether any will soon be due.
func (s *search) takeDeferred() (soon bool, err error) {
	deferred := s.deferred
	s.deferred = nil
	slices.SortFunc(deferred, option.compare)
	for i := 0; i < len(deferred) && !s.full(); i++ {
		if s.given[deferred[i].finding] {
			continue
		}
		o, free, err := s.consider(deferred[i].finding) // it may be of an earlier round
		if free && s.isDue(o) {
			err = s.offer(o.candidate)
		} else if free {
			var spared bool
			if spared, err = s.backlog.spared(s.view, o.candidate, s.agent); !spared {
				o.passedAt, s.left, soon = cmp.Or(o.passedAt, s.now), append(s.left, o.candidate), true
			}
		}
		if err != nil {
			return false, err
		}
	}
	return soon, nil
}

// isDue reports whether the nodes that come before this one have had their head start.
func (s *search) isDue(o option) bool {
	const mostDoublings = 30
	step := min(headStart.Microseconds(), s.patience)
	waited := max(s.now-cmp.Or(o.passedAt, s.now), 0)
	return step == 0 || o.rank>>min(waited/step, mostDoublings) < o.need
}

func (s *search) offer(c *candidate) error {
	place := len(s.Findings)
	given, err := s.give(c)
	if given {
		c.offeredAt, c.passedAt = s.now, 0
		c.noteTurn(s.agent)
		s.dealer.own.add(offer{Key: c.key, Agent: s.agent, At: s.now, Patience: s.patience, Place: uint8(min(place, math.MaxUint8)), finding: c.finding, filter: s.Filter})
	}
	return err
}

// give adds a candidate to the answer, unless the agent is spared it or has its bug already.
func (s *search) give(c *candidate) (given bool, err error) {
	if s.given[c.finding] {
		return false, nil
	}
	if spared, err := s.backlog.spared(s.view, c, s.agent); spared || err != nil {
		return false, err
	}
	stage, err := s.view.Latest(c.finding)
	if err != nil {
		return false, err
	}
	joined, err := c.findings(s.view)
	if err != nil {
		return false, err
	}
	for _, finding := range joined {
		s.given[finding] = true
	}
	f, err := s.view.WholeFinding(&stage)
	s.Findings = append(s.Findings, f)
	s.bytes += f.Size()
	return err == nil, err
}
