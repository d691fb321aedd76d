package claim

import "errors"

// findingClock is the clock of an entry of About that names a finding. It is the last that a claim may have, thousands of years from now.
const findingClock = MaxClock - 1

// AsAbout returns the entry of About that names a finding.
func (id FindingID) AsAbout() ID { return MakeID(findingClock, id) }

// AboutFinding returns the finding that an entry of About names, if it names one.
func (id ID) AboutFinding() (FindingID, bool) { return id.Hash(), id.Clock() == findingClock }

// ParseAbout reads an entry of About: the id of a claim or of a finding.
func ParseAbout(text string) (ID, error) {
	if finding, err := ParseFindingID(text); err == nil {
		return finding.AsAbout(), nil
	} else if id, err := ParseID(text); err == nil {
		return id, nil
	}
	return ID{}, errors.New("an id is 16 lower-case hex digits, a dash and 64 more, or for a finding only the 64")
}

// AboutTexts spells entries of About as ParseAbout reads them.
func AboutTexts(about []ID) []string {
	texts := make([]string, len(about))
	for i, id := range about {
		if finding, ok := id.AboutFinding(); ok {
			texts[i] = finding.String()
		} else {
			texts[i] = id.String()
		}
	}
	return texts
}
