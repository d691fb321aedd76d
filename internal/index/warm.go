package index

import (
	"context"
	"math"
)

// Warm brings the newest share of the columns and tables into the system's cache. It reads in large pieces what lookups would
// fetch a page at a time. Then come all the fences, and the filters of tables whose runs overlap. Errors are left for whoever needs those bytes.
func (s *Snapshot) Warm(ctx context.Context, share float64) {
	buf := make([]byte, 1<<20)
	read := func(f *file, from, to int64) {
		for at := from; at < to && ctx.Err() == nil; at += int64(len(buf)) {
			_ = f.readFull(buf[:min(to-at, int64(len(buf)))], at)
		}
	}
	for i, files := range s.version.columns {
		c := &s.columns[i]
		from := c.length - uint64(math.Ceil(share*float64(c.length-c.first)))
		for j, end := len(files)-1, c.kept; j >= 0 && end > from; j-- {
			if f := files[j]; f.start < end {
				first := f.pageAt(max(from, f.start))
				last := f.pageAt(end)
				read(f.file, first.Offset, last.Offset)
				end = f.start
			}
		}
	}
	for _, t := range s.version.tables {
		budget := int64(share * float64(totalSize(t.runs)))
		for _, r := range t.runs {
			end, size := r.Directory.Offset+r.Directory.Size, min(r.Size, budget)
			read(r.file, end-size, end)
			budget -= size
		}
	}
	for _, t := range s.version.tables {
		filtered := len(t.runs) > 0 && overlap(t.runs)
		for _, r := range t.runs {
			for i := range r.parts {
				p, last := &r.parts[i], r.parts[i].fencesAt
				if filtered {
					last = p.filterAt
				}
				read(r.file, p.fencesAt.Offset, last.Offset+last.Size)
			}
		}
	}
}
