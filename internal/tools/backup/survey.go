package backup

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"

	"tallowreach.example/echomem/internal/pack/parcel"
)

// A survey is all that some snapshots hold.
type survey struct {
	folder *Folder
	// files are those that the snapshots name.
	files map[string]bool
	// needed has the packs that the newest snapshot names, or that may have a claim which it lacks.
	needed map[string]bool
	// uses are the sections of their claims, and spares those of their retractions.
	uses, spares []*use
	byPlace      map[place]*use
	retractions  []parcel.Key
	// pages are the files of their pending claims, the newest snapshot's first.
	pages []string
	// horizon is the highest of any, and unsteady that of any which is not Steady.
	horizon, unsteady uint64
	// claims is the number in the largest.
	claims uint64
	// blind is set if a snapshot or a tree could not be read, so that any file may belong.
	blind bool
}

type place struct {
	slice  parcel.Slice
	file   string
	offset int64
}

// A use is the claims of a section in a slice, less those that are gone in every snapshot that has it.
type use struct {
	place
	gone bitmap
	// superseded is set if the newest snapshot has all of those claims elsewhere.
	superseded bool
}

func sortBySlice(uses []*use) {
	slices.SortStableFunc(uses, func(a, b *use) int { return cmp.Compare(a.slice, b.slice) })
}

// survey goes through some snapshots, which rise.
func (f *Folder) survey(ctx context.Context, files []string) (*survey, error) {
	s := &survey{folder: f, files: map[string]bool{}, needed: map[string]bool{}, byPlace: map[place]*use{}}
	w := walker{survey: s, spared: map[place]bool{}}
	for i, file := range slices.Backward(files) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		one, err := f.snapshot(file)
		s.files[file], s.blind = true, s.blind || err != nil
		s.horizon, s.claims = max(s.horizon, one.Horizon), max(s.claims, one.Root.Claims)
		if !one.Steady {
			s.unsteady = max(s.unsteady, one.Horizon)
		}
		for _, name := range one.Records {
			s.files[name.file(records)] = true
		}
		for _, name := range slices.Concat(slices.Collect(maps.Values(one.Pools))...) {
			s.addPage(name.file(pools))
		}
		if !one.Packing.IsZero() {
			s.files[dictionaryFile(one.Packing)] = true
		}
		if w.isNewest = i == len(files)-1; w.isNewest {
			w.newest = one
		}
		w.continued = w.newest.Since != 0 && w.newest.Since <= numberOf(file) && numberOf(file) < lastNumber(files)
		w.walk("", &one.Root)
	}
	sortBySlice(s.uses)
	slices.SortFunc(s.retractions, parcel.Key.Compare)
	s.retractions = slices.Compact(s.retractions)
	return s, nil
}

func (s *survey) addPage(file string) {
	if !s.files[file] {
		s.files[file], s.pages = true, append(s.pages, file)
	}
}

// A walker adds one snapshot after another to a survey, the newest first.
type walker struct {
	*survey
	spared map[place]bool
	newest snapshot
	// continued is set if the one in hand is among those that the newest's Since speaks of.
	isNewest, continued bool
}

func (s *walker) walk(slice parcel.Slice, p *part) {
	for _, section := range p.Sections {
		at := s.need(slice, &section)
		if known := s.byPlace[at]; known != nil {
			known.gone = known.gone.and(section.Gone)
		} else {
			first, _ := slice.Bounds()
			u := &use{at, section.Gone, s.continued && max(first.Clock(), section.From) >= s.newest.Horizon}
			s.byPlace[at], s.uses, s.needed[at.file] = u, append(s.uses, u), s.needed[at.file] || !u.superseded
		}
	}
	for _, section := range p.Spares {
		if at := s.need("", &section); !s.spared[at] {
			s.needed[at.file] = s.needed[at.file] || s.isNewest
			keys, _ := parcel.ParseKeys(section.Retractions) // they only serve to name what is missing
			s.spared[at], s.spares, s.retractions = true, append(s.spares, &use{place: at}), append(s.retractions, keys...)
		}
	}
	if !p.isSplit() || p.File != nil && s.files[p.File.file(trees)] {
		return
	} else if p.File != nil {
		s.files[p.File.file(trees)] = true
	}
	parts, err := s.folder.partsOf(slice, p)
	s.blind = s.blind || err != nil
	for i := range parts {
		s.walk(slice.Part(i), &parts[i])
	}
}

func (s *survey) need(slice parcel.Slice, section *section) place {
	for _, file := range section.files() {
		s.files[file] = true
	}
	return place{slice, section.file(), int64(section.Offset)}
}

// filesOf returns the survey's files of a kind, in order.
func (s *survey) filesOf(kind string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), func(file string) bool { return !isKind(file, kind) })
}

// salvage makes a blind survey that of every section, page and record in the folder, whoever names them.
func (s *survey) salvage() error {
	files, err := s.folder.list(records)
	if err != nil {
		return err
	}
	for _, file := range files {
		s.files[file] = true
	}
	if files, err = s.folder.list(pools); err != nil {
		return err
	}
	for _, file := range files {
		s.addPage(file)
	}
	s.uses = nil
	files, err = s.folder.list(packs)
	for _, file := range files {
		info, err := os.Stat(s.folder.path(file))
		for offset := int64(0); err == nil && offset < info.Size(); {
			var open openSection
			if open, err = s.folder.openSection(file, offset); len(open.keys) == 0 {
				break
			}
			s.uses = append(s.uses, &use{place: place{parcel.SliceAround(open.keys), file, offset}})
			if _, offset, _ = s.folder.readChunk(file, open.framesAt); offset == 0 {
				break
			}
		}
	}
	sortBySlice(s.uses)
	return err
}
