package crashlog

import "slices"

// directLeaks is what the direct leaks of one list were allocated by. They come first, and an indirect leak is memory that
// other leaked memory points to. So it follows from one of them, unless it is part of a cycle, and the log does not say which.
type directLeaks struct {
	functions map[string]bool
	partial   bool // a stack does not reach the program's entry
}

// allocators returns the program's functions that led to a leak, without its entry, and whether those are all.
func (by naming) allocators(leak *report) (functions []string, all bool) {
	own, all := by.ownFrames(leak.first(), leaked)
	for _, f := range own {
		if !f.entry {
			functions = append(functions, f.name())
		}
	}
	return functions, all && len(functions) > 0
}

// explains takes in a leak of the list, and reports whether it seems only to follow from a direct one.
// One stands by itself if no function but the entry led both to it and to a direct one.
func (d *directLeaks) explains(leak *report, by naming) bool {
	functions, all := by.allocators(leak)
	if !leak.indirect {
		if d.functions == nil {
			d.functions = map[string]bool{}
		}
		for _, function := range functions {
			d.functions[function] = true
		}
		d.partial = d.partial || !all
		return false
	}
	if d.functions == nil {
		return false
	}
	return d.partial || !all || slices.ContainsFunc(functions, func(function string) bool { return d.functions[function] })
}

// leaveOutIndirect names, once in a log, an indirect leak that is not imported.
func (r *reader) leaveOutIndirect(leak *report) {
	name, _ := leak.name(naming{Options: r.options}) // those that have none are told as one
	if !r.log.Has(name.text) && !r.indirect[name.text] {
		r.indirect[name.text] = true
		r.warn(leak.line, "this indirect leak seems only to follow from a direct one, so it is left out; if it is a cycle, it will show once that is fixed")
	}
}
