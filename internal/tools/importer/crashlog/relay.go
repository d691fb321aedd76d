package crashlog

import (
	"errors"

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
	relayed      = pattern.Lazy(`a scoped thread panicked|: (Any( \{ \.\. \})?$|Any \{ \.\. \}|"?Poison(Error|ed\()|JoinError::Panic\()|has previously been poisoned|task [0-9]+ panicked`)
	disconnected = pattern.Lazy(`: "?(RecvError|SendError|Disconnected)\b`)

	errRelay = errors.New("this panic only passes on that of another thread, which the log lacks; keep the whole log")
)

func relayOf(message string) relay {
	switch {
	case relayed().MatchString(message):
		return sureRelay
	case disconnected().MatchString(message):
		return likelyRelay
	}
	return noRelay
}
