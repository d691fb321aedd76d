package blocklog

// Extent is a part of a log, and how many bytes its files have of it.
type Extent struct {
	Span
	Bytes int64
}

// Flushed returns the part of the log that is durable, and that Remove has not been asked to delete.
func (l *Log) Flushed() Extent {
	r := Span{To: Position(l.durable.Load())}
	if all := l.segments(); len(all) > 0 {
		r.From = all[0].From
	}
	if bytes := l.BytesIn(r); bytes > 0 {
		return Extent{r, bytes}
	}
	return Extent{}
}

// Holds reports whether the files still have every byte of an extent. That is for a log which drops no records.
func (l *Log) Holds(e Extent) bool { return l.BytesIn(e.Span) >= e.Bytes }

// BytesIn returns how much of a span the files have, as if nothing were packed.
func (l *Log) BytesIn(r Span) (bytes int64) {
	for _, s := range l.segments() {
		if !s.leaving.Load() {
			bytes += max(0, int64(min(r.To, s.From+Position(s.size.Load())))-int64(max(r.From, s.From)))
		}
	}
	return bytes
}

// Files returns the log's files, in order.
func (l *Log) Files() (files []Extent) {
	for _, s := range l.segments() {
		files = append(files, Extent{s.Span, s.size.Load()})
	}
	return files
}

// OnRemove sets what Remove calls once Flushed has shrunk, and before any file goes. Call it straight after Open.
func (l *Log) OnRemove(hook func()) { l.onRemove = hook }
