package sarif

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// A spot is one location, resolved. Any part of it may be empty.
type spot struct {
	file
	position string
	logical  string
	// reportedLogical is logical as it is in a run's name.
	reportedLogical string
}

func (f file) size() int { return len(f.project) + len(f.path) + len(f.reported) }

func (s spot) empty() bool { return s.path == "" && s.position == "" && s.logical == "" }

// spots resolves the locations that say anything. Their logical names are yet to be masked.
func (f *files) spots(locations []location, left *room) ([]spot, error) {
	var spots []spot
	for i := range locations {
		physical := &locations[i].PhysicalLocation
		file, err := f.find(physical.ArtifactLocation)
		if err != nil {
			return nil, err
		}
		s := spot{file: file, position: physical.Region.position()}
		if s.position == "" && physical.Address != nil {
			if s.position, err = f.run.position(*physical.Address); err != nil {
				return nil, err
			}
		}
		if logical := locations[i].LogicalLocations; len(logical) > 0 {
			name, err := f.run.logicalName(logical[0])
			if err != nil {
				return nil, err
			}
			s.logical, s.reportedLogical = name, runText(name)
		}
		if !left.take(s.size() + len(s.logical)) {
			return nil, errRepeating
		}
		if !s.empty() {
			spots = append(spots, s)
		}
	}
	return spots, nil
}

// position is :LINE:COLUMN-LINE:COLUMN, less column 1 at the start and an end that adds nothing.
func (r *region) position() string {
	switch {
	case r.StartLine <= 0 && given(r.CharOffset):
		return span("char", r.CharOffset, r.CharLength)
	case r.StartLine <= 0:
		return span("byte", r.ByteOffset, r.ByteLength)
	}
	text := ":" + strconv.Itoa(r.StartLine)
	if r.StartColumn > 1 {
		text += ":" + strconv.Itoa(r.StartColumn)
	}
	severalLines := r.EndLine > r.StartLine
	switch {
	case r.EndColumn > max(r.StartColumn, 1) || severalLines && r.EndColumn > 0:
		text += "-" + strconv.Itoa(max(r.EndLine, r.StartLine)) + ":" + strconv.Itoa(r.EndColumn)
	case severalLines:
		text += "-" + strconv.Itoa(r.EndLine)
	}
	return text
}

func span(unit string, offset *int, length int) string {
	switch {
	case !given(offset):
		return ""
	case length > 0:
		return fmt.Sprintf("@%s%d+%d", unit, *offset, length)
	}
	return fmt.Sprintf("@%s%d", unit, *offset)
}

// logicalName is the qualified name, and the decorated one, which alone tells overloads apart.
func (r *run) logicalName(loc logicalLocation) (string, error) {
	loc, err := r.listedLogical(loc)
	decorated, inner := loc.DecoratedName, ""
	for range maxNesting {
		if err != nil || loc.FullyQualifiedName != "" || !given(loc.ParentIndex) {
			name := cmp.Or(loc.FullyQualifiedName, loc.Name) + inner
			if decorated != name {
				name += " " + decorated
			}
			return strings.TrimSpace(name), err
		}
		inner = "." + loc.Name + inner
		loc, err = r.listedLogical(logicalLocation{Index: loc.ParentIndex})
	}
	return "", errors.New("the parentIndex of a logical location leads in a loop")
}

// listedLogical fills in what loc leaves to the run's list.
func (r *run) listedLogical(loc logicalLocation) (logicalLocation, error) {
	switch {
	case given(loc.Index) && *loc.Index < len(r.LogicalLocations):
		listed := r.LogicalLocations[*loc.Index]
		listed.FullyQualifiedName = cmp.Or(loc.FullyQualifiedName, listed.FullyQualifiedName)
		listed.DecoratedName = cmp.Or(loc.DecoratedName, listed.DecoratedName)
		return listed, nil
	case given(loc.Index) && loc.FullyQualifiedName == "":
		return loc, fmt.Errorf("logical location index %d is out of range: the run has %d", *loc.Index, len(r.LogicalLocations))
	}
	return loc, nil
}

// request returns a web request's method and target, as they are published and as they are in a run's name.
func (f *files) request(req webRequest) (shown, reported string, err error) {
	r := f.run
	if req.Target == "" && given(req.Index) {
		if *req.Index >= len(r.WebRequests) {
			return "", "", fmt.Errorf("web request index %d is out of range: the run has %d", *req.Index, len(r.WebRequests))
		}
		req = r.WebRequests[*req.Index]
	}
	if req.Target == "" {
		return "", "", nil
	}
	method := strings.ToUpper(req.Method)
	return words(method, f.rules.sites.place(normalRemote(req.Target))), words(method, runRemote(req.Target)), nil
}

// words joins the parts that are not empty with spaces.
func words(parts ...string) string {
	var text strings.Builder
	for _, part := range parts {
		if part != "" && text.Len() > 0 {
			text.WriteByte(' ')
		}
		text.WriteString(part)
	}
	return text.String()
}
