package claim

import (
	"strconv"
	"strings"
)

// Drop lists the parts of its parent that a relay does not trust.
type Drop struct {
	Confidence  bool
	Body        bool
	AllEvidence bool
	Evidence    uint64 // bit N drops position N of the source's list
}

const evidencePrefix = "evidence:"

// ParseDrop reads the words confidence, body, evidence and evidence:N.
// A position that no list can have drops nothing.
func ParseDrop(parts []string) (Drop, error) {
	var d Drop
	for _, part := range parts {
		digits, positioned := strings.CutPrefix(part, evidencePrefix)
		switch {
		case part == "confidence":
			d.Confidence = true
		case part == "body":
			d.Body = true
		case part == "evidence":
			d.AllEvidence = true
		case positioned && digits != "" && strings.Trim(digits, "0123456789") == "":
			n, _ := strconv.ParseUint(digits, 10, 8) // saturates
			d.Evidence |= 1 << n
		default:
			return Drop{}, fieldErrorf("drop", "%.40q is not confidence, body, evidence or evidence:N", part)
		}
	}
	return d, nil
}

// Strings returns the words that ParseDrop reads.
func (d Drop) Strings() []string {
	var parts []string
	if d.Confidence {
		parts = append(parts, "confidence")
	}
	if d.Body {
		parts = append(parts, "body")
	}
	if d.AllEvidence {
		parts = append(parts, "evidence")
	}
	for n := range MaxEvidence {
		if d.Evidence&(1<<n) != 0 {
			parts = append(parts, evidencePrefix+strconv.Itoa(n))
		}
	}
	return parts
}

const (
	dropConfidence = 1 << iota
	dropBody
	dropAllEvidence
)

func (d Drop) flags() (flags uint8) {
	if d.Confidence {
		flags |= dropConfidence
	}
	if d.Body {
		flags |= dropBody
	}
	if d.AllEvidence {
		flags |= dropAllEvidence
	}
	return flags
}

func dropOf(flags uint8, evidence uint64) Drop {
	return Drop{flags&dropConfidence != 0, flags&dropBody != 0, flags&dropAllEvidence != 0, evidence}
}
