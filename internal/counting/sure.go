package counting

// SurelyCount reports whether a finding's plain observations alone give it a count, which takes no walk over any
// conclusion's roots. If they do not, only an Evaluation can tell.
func SurelyCount(claims []Claim, signerTable *SignerTable, count int) bool {
	retractedUntil := map[uint32]uint64{} // by origin
	for i := range claims {
		if c := &claims[i]; c.Role == Retraction {
			origin := signerTable.Origin(c.Enrolment)
			retractedUntil[origin] = max(retractedUntil[origin], c.Clock, c.OwnTime)
		}
	}
	origins := map[uint32]bool{}
	for i := len(claims) - 1; i >= 0 && len(origins) < count; i-- {
		c := &claims[i]
		if !c.Observes() || c.Run != 0 || c.Key != 0 || signerTable.StatusAlone(c) != Stands {
			continue
		}
		if origin := signerTable.Origin(c.Enrolment); c.Clock > retractedUntil[origin] {
			origins[origin] = true
		}
	}
	return len(origins) >= count
}
