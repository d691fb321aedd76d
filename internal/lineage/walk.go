package lineage

// Walk lists the roots beneath one anchor after another, each of which lies above the last, as in
// a chain that gains a root with each link. It lists each root once. The zero value has listed none.
type Walk struct {
	last   Anchor
	seen   map[Anchor]struct{}
	queue  []Anchor
	buffer []byte
}

// Len returns how many anchors and roots the walk remembers.
func (w *Walk) Len() int { return len(w.seen) }

// Reset forgets the last anchor.
func (w *Walk) Reset() {
	clear(w.seen)
	w.last = 0
}

// To calls root for each new root beneath an anchor, in no order. If it returns false, the rest are passed over for good.
func (w *Walk) To(g *Graph, anchor Anchor, root func(seq uint64) bool) error {
	if w.seen == nil {
		w.seen = map[Anchor]struct{}{}
	}
	w.last = anchor
	return w.descend(g, anchor, w.seen, func(a Anchor) (open, more bool) { return true, !isInline(uint64(a)) || root(uint64(a)>>1) })
}

// LeadsTo reports whether the last anchor, which has several roots, is at or a little beneath another.
func (w *Walk) LeadsTo(g *Graph, anchor Anchor) (found bool, err error) {
	const mostOpened = 16
	opened := 0
	err = w.descend(g, anchor, map[Anchor]struct{}{}, func(a Anchor) (open, more bool) {
		// A record lists only lower ones.
		found = a == w.last
		if a > w.last && !isInline(uint64(a)) {
			open, opened = true, opened+1
		}
		return open, !found && opened <= mostOpened
	})
	return found, err
}

// descend visits the anchors at and beneath one that are not yet seen, and adds them to those.
func (w *Walk) descend(g *Graph, from Anchor, seen map[Anchor]struct{}, visit func(Anchor) (open, more bool)) error {
	w.queue = append(w.queue[:0], from)
	for at := 0; at < len(w.queue); at++ {
		a := w.queue[at]
		if _, known := seen[a]; known {
			continue
		}
		seen[a] = struct{}{}
		if open, more := visit(a); !more {
			break
		} else if !open || isInline(uint64(a)) {
			continue
		}
		err := g.eachBeneath(a, &w.buffer, func(parent uint64) {
			if _, known := seen[Anchor(parent)]; !known {
				w.queue = append(w.queue, Anchor(parent))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// OnlyRoot returns the anchor's root, if it has exactly one.
func (a Anchor) OnlyRoot() (root uint64, ok bool) { return uint64(a) >> 1, isInline(uint64(a)) }

// Fold returns the join of a value for each root beneath an anchor. join may meet a root several times, and starts from
// the zero value. Fold looks in known for the value of each anchor of several roots, and leaves there those that it works out.
func Fold[T any](g *Graph, anchor Anchor, known map[Anchor]T, root func(seq uint64) (T, error), join func(a, b T) T) (value T, err error) {
	type frame struct {
		anchor Anchor
		rest   []Anchor
		value  T
	}
	var buffer []byte
	for stack := []frame{{rest: []Anchor{anchor}}}; ; {
		top := &stack[len(stack)-1]
		if len(top.rest) == 0 && len(stack) == 1 {
			return top.value, nil
		} else if len(top.rest) == 0 {
			known[top.anchor], stack = top.value, stack[:len(stack)-1]
			continue
		}
		a := top.rest[0]
		next, ready := known[a]
		if seq, only := a.OnlyRoot(); only {
			next, err = root(seq)
		} else if !ready {
			var parents []Anchor
			err = g.eachBeneath(a, &buffer, func(parent uint64) { parents = append(parents, Anchor(parent)) })
			stack = append(stack, frame{anchor: a, rest: parents})
			if err == nil {
				continue
			}
		}
		if err != nil {
			return value, err
		}
		top.value, top.rest = join(top.value, next), top.rest[1:]
	}
}
