package identity

// Issued returns how many of the records the authority has signed. That never falls.
func (v *View) Issued() int { return len(v.records) - len(v.addresses) }
