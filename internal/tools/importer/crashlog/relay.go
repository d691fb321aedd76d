package crashlog

import (
	"errors"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A relay says whether a Rust panic only passes on that of another thread. Such a panic is alike for all the bugs of that thread.
type relay int

const (
	noRelay     relay = iota
	likelyRelay       // a channel's other end has gone, which is a relay if a panic came before
	sureRelay
)

var (
	// relayed matches the messages for a scope, a joined thread or task, and a poisoned lock.
	relayed      = pattern.Lazy(`a scoped thread panicked|: (Any \{ \.\. \}|"?Poison(Error|ed\()|JoinError::Panic\()|has previously been poisoned|task [0-9]+ panicked`)
	disconnected = pattern.Lazy(`: "?(RecvError|SendError|Disconnected)\b`)

	errRelay = errors.New("this panic only passes on that of another thread, which the log lacks; keep the whole log")
)

// aftermath matches the messages of a panic that ends the process since an earlier one could not unwind. cannotUnwind matches its frames.
var (
	aftermath    = pattern.Lazy(`panic in a (function that cannot unwind|destructor during cleanup)`)
	cannotUnwind = pattern.Lazy(`^core::panicking::panic_(cannot_unwind|no_unwind|in_cleanup)`)
)

// takeRustMessage reads the text that may hold a panic's message.
func (r *report) takeRustMessage(message string) {
	r.relay = max(r.relay, relayOf(message))
	r.aftermath = r.aftermath || aftermath().MatchString(message)
}

// endsUnwinding reports a Rust panic that only follows from the one before it.
func (r *report) endsUnwinding() bool {
	return strings.Contains(r.site, "core/src/panicking.rs") && (r.aftermath || calls(r.first(), cannotUnwind()))
}

func relayOf(message string) relay {
	switch {
	case relayed().MatchString(message):
		return sureRelay
	case disconnected().MatchString(message):
		return likelyRelay
	}
	return noRelay
}
