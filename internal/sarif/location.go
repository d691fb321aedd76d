package sarif

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
)

// maxNesting bounds chains of base ids, archives and addresses, and so ends any loop.
const maxNesting = 64

// A locator turns one run's locations into text.
type locator struct {
	run          *run
	rebases      []Rebase // the user's, which win
	repositories []Rebase // from each checkout to the repository that it holds
}

func newLocator(run *run, rebases []Rebase) *locator {
	l := &locator{run: run, rebases: rebases}
	for _, repository := range run.VersionControlProvenance {
		if repository.MappedTo == nil || repository.RepositoryURI == "" {
			continue
		}
		// A base that cannot be resolved is reported by each result that uses it.
		if checkout, err := l.underBases(*repository.MappedTo); err == nil {
			l.repositories = append(l.repositories, Rebase{From: checkout, To: repositoryName(repository.RepositoryURI)})
		}
	}
	return l
}

// describe returns the first location as text, and every location in a file.
func (l *locator) describe(locations []location) (first string, places []Place, err error) {
	for _, loc := range locations {
		physical := loc.PhysicalLocation
		uri, sha256, err := l.file(physical.ArtifactLocation)
		if err != nil {
			return "", nil, err
		}
		position := physical.Region.position()
		if position == "" {
			if position, err = l.run.position(physical.Address); err != nil {
				return "", nil, err
			}
		}
		text := uri + position
		if place := (Place{text, sha256}); uri != "" && len(places) < claim.MaxEvidence && !slices.Contains(places, place) {
			places = append(places, place)
		}
		// Without a position in a file, only the name tells two functions apart.
		if (uri == "" || position == "") && len(loc.LogicalLocations) > 0 {
			name, err := l.logicalName(loc.LogicalLocations[0])
			if err != nil {
				return "", nil, err
			}
			text = strings.TrimSpace(text + " " + name)
		}
		first = cmp.Or(first, text)
	}
	return first, places, nil
}

// position leaves out column 1, which is what an absent column means.
func (r region) position() string {
	switch {
	case r.StartLine > 0 && r.StartColumn > 1:
		return fmt.Sprintf(":%d:%d", r.StartLine, r.StartColumn)
	case r.StartLine > 0:
		return fmt.Sprintf(":%d", r.StartLine)
	case given(r.CharOffset):
		return fmt.Sprintf("@char%d", *r.CharOffset)
	case given(r.ByteOffset):
		return fmt.Sprintf("@byte%d", *r.ByteOffset)
	}
	return ""
}

func (l *locator) logicalName(loc logicalLocation) (string, error) {
	if loc.FullyQualifiedName == "" && given(loc.Index) {
		if *loc.Index >= len(l.run.LogicalLocations) {
			return "", fmt.Errorf("logical location index %d is out of range: the run has %d", *loc.Index, len(l.run.LogicalLocations))
		}
		loc = l.run.LogicalLocations[*loc.Index]
	}
	return cmp.Or(loc.FullyQualifiedName, loc.Name), nil
}

// file returns an artifact's URI and hash. A member of an archive is written
// ARCHIVE!/MEMBER.
func (l *locator) file(loc artifactLocation) (uri, sha256 string, err error) {
	var members string
	if given(loc.Index) && (loc.URI == "" || *loc.Index < len(l.run.Artifacts)) {
		listed, err := l.artifact(*loc.Index)
		if err != nil {
			return "", "", err
		}
		sha256 = strings.ToLower(listed.Hashes["sha-256"])
		if loc.URI == "" || given(listed.ParentIndex) {
			if loc, members, err = l.outermost(listed); err != nil {
				return "", "", err
			}
		}
	}
	if loc.URI == "" && loc.URIBaseID == "" {
		return "", "", nil
	}
	if uri, err = l.underBases(loc); err != nil {
		return "", "", err
	}
	rebased, ok := rebase(uri, l.rebases)
	if !ok {
		rebased, _ = rebase(uri, l.repositories)
	}
	return cmp.Or(rebased, ".") + members, sha256, nil
}

func (l *locator) artifact(index int) (*artifact, error) {
	if index >= len(l.run.Artifacts) {
		return nil, fmt.Errorf("artifact index %d is out of range: the run has %d", index, len(l.run.Artifacts))
	}
	return &l.run.Artifacts[index], nil
}

// outermost returns the top-level file that holds a, and the path inside it.
func (l *locator) outermost(a *artifact) (file artifactLocation, members string, err error) {
	for range maxNesting {
		if !given(a.ParentIndex) {
			return a.Location, members, nil
		}
		members = "!/" + strings.TrimPrefix(a.Location.URI, "/") + members
		if a, err = l.artifact(*a.ParentIndex); err != nil {
			return file, "", err
		}
	}
	return file, "", fmt.Errorf("the parentIndex of artifact %q leads in a loop", a.Location.URI)
}

// underBases follows a chain of base ids (SARIF §3.4.4) as far as the report
// defines it, by concatenation (§3.14.14). Below a base with no value, the URI
// stays relative.
func (l *locator) underBases(loc artifactLocation) (string, error) {
	uri, baseID := loc.URI, loc.URIBaseID
	for range maxNesting {
		base, defined := l.run.OriginalURIBaseIDs[baseID]
		if !defined || absolute(uri) {
			return normalURI(uri), nil
		}
		uri, baseID = folder(base.URI)+uri, base.URIBaseID
	}
	return "", fmt.Errorf("uriBaseId %q leads in a loop", loc.URIBaseID)
}
