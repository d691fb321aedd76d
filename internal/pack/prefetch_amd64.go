package pack

// prefetch starts to load both ends of each step's copy, if that is from a dictionary whose text ends at end.
//
//go:noescape
func prefetch(end *byte, steps []step)
