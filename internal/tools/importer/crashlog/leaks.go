package crashlog

// leaveOutIndirect names, once in a log, an indirect leak that is listed after a direct one. It is memory that other leaked memory
// points to, so it follows from a direct leak unless it is part of a cycle, and the log does not say which.
func (r *reader) leaveOutIndirect(leak *report) {
	name, _ := leak.name(naming{Options: r.options}) // those that have none are told as one
	if !r.log.Has(name.text) && !r.indirect[name.text] {
		r.indirect[name.text] = true
		r.warn(leak.line, "this indirect leak seems only to follow from a direct one, so it is left out; if it is a cycle, it will show once that is fixed")
	}
}
