package counting

// IsOpen reports whether the claim at an index stands, and no resolve has closed it.
func (r *Evaluation) IsOpen(i int) bool {
	return r.states[i].status == Stands && (r.numbers.Resolve == None || r.states[i].open)
}
