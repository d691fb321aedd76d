package query

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// MayMatch lists every finding from a floor up that could have a prefix and a verdict, and few others. It reads no claim.
func (v *View) MayMatch(w *Wording, floor uint64) tally.Falling {
	list := v.Index.All()
	if w.HasVerdict {
		list = v.Index.WithVerdict(w.Verdict)
	}
	return func(from uint64, each func(uint64) bool) error {
		const few = 4096
		fn := func(finding uint64) bool { return finding >= floor && each(finding) }
		if w.prefix == "" {
			return list(from, fn)
		} else if v.Head.Claims-floor < few {
			return v.eachStarting(w.prefix, list, from, floor, fn)
		}
		if findings, all, err := v.WithPrefix(w, few); err != nil {
			return err
		} else if all {
			return FallingOf(findings)(from, fn)
		}
		return v.eachStarting(w.prefix, list, from, floor, fn)
	}
}

// eachStarting picks out of the catalogue those of a list's findings whose subjects have a prefix in any letter case.
func (v *View) eachStarting(prefix string, list tally.Falling, from, floor uint64, fn func(uint64) bool) (err error) {
	folded, in := tally.AppendFolded(nil, []byte(prefix)), membership{list: list, zones: map[uint64]*zone{}}
	var room tally.BlockRoom
	var findings []uint64
	listErr := v.Index.EachBlock(from, func(s tally.Shelved) bool {
		block, readErr := v.Index.Block(s.Block, &room)
		if err = cmp.Or(readErr, v.Ctx.Err()); err != nil {
			return false
		}
		findings = findings[:0]
		block.Each(func(finding uint64, _ uint32, subject []byte) {
			if finding <= from && bytes.HasPrefix(subject, folded) {
				findings = append(findings, finding)
			}
		})
		for _, finding := range slices.Backward(findings) {
			var listed bool
			if listed, _, err = in.has(finding); err != nil || listed && !fn(finding) {
				return false
			}
		}
		return s.Block > floor
	})
	return cmp.Or(err, listErr)
}

// HasJudged reports whether an origin has observed or derived a finding, or any verdict on its subject. It need not stand by that, but a copy is no verdict of its own.
// It is false of a finding that has expired.
func (v *View) HasJudged(isOrigin func(name string) bool, finding uint64) (judged bool, err error) {
	if s, err := v.Latest(finding); err != nil || s.Dead {
		return false, err
	}
	if judged, err = v.hasStated(isOrigin, finding); judged || err != nil {
		return judged, err
	}
	var f Finding
	if err := v.Describe(&f, finding); err != nil {
		return false, err
	}
	listErr := v.Index.EachCoveringEntry(tally.Filed(f.Subject), math.MaxUint64, mostSorted, nil, v.Holding(func(other uint64) bool {
		if other != finding && v.CoveringEntry.BodyTag == 0 {
			judged, err = v.hasStated(isOrigin, other)
		}
		return !judged && err == nil
	}))
	return judged, cmp.Or(err, listErr, v.Ctx.Err())
}

func (v *View) hasStated(isOrigin func(name string) bool, finding uint64) (found bool, err error) {
	s, err := v.Latest(finding)
	if err != nil || s.Dead {
		return false, err
	}
	judges := func(c counting.Claim) bool {
		return c.States() && c.Role != counting.Copy && isOrigin(v.SignerTable.Name(c.Enrolment))
	}
	if s.Steps == 1 {
		return judges(s.Claim), nil
	}
	err = v.WithStepCache(&s, func(d *StepCache, n int) error {
		found = slices.ContainsFunc(d.Claims[:n], judges)
		return nil
	})
	return found, err
}
