package pool

import (
	"slices"

	"tallowreach.example/echomem/internal/blocklog"
)

// KeepUnread has Compact and Forget spare a part of the log that the disk refuses, since that error may pass.
func (p *Pool) KeepUnread(span blocklog.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unread = append(p.unread, span)
}

// Unread returns those parts.
func (p *Pool) Unread() []blocklog.Span {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.unread)
}

// ForgetUnread spares one of them no longer.
func (p *Pool) ForgetUnread(span blocklog.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unread = slices.DeleteFunc(p.unread, func(other blocklog.Span) bool { return other == span })
}

func (p *Pool) unreadIn(f *file) []blocklog.Span {
	return slices.DeleteFunc(p.Unread(), func(span blocklog.Span) bool { return span.From < f.From || span.From >= f.To })
}
