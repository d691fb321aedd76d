package terminal

import (
	"fmt"
	"io"
	"strings"

	"github.com/rivo/uniseg"
)

// A Table lines up rows by the width that their text takes on screen.
type Table struct {
	Indent string
	rows   [][]string
	widths []int
}

// Row adds a row.
func (t *Table) Row(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = Line(fmt.Sprint(cell))
		if i == len(t.widths) {
			t.widths = append(t.widths, 0)
		}
		t.widths[i] = max(t.widths[i], uniseg.StringWidth(row[i]))
	}
	t.rows = append(t.rows, row)
}

// Field adds a row of a name and its values, one a line. Empty values are left out.
func (t *Table) Field(name string, values ...string) {
	for _, value := range values {
		if value != "" {
			t.Row(name, value)
			name = ""
		}
	}
}

// Print writes the rows.
func (t *Table) Print(w io.Writer) {
	for _, row := range t.rows {
		line := t.Indent
		for i, cell := range row {
			line += cell + strings.Repeat(" ", t.widths[i]-uniseg.StringWidth(cell)+2)
		}
		Printf(w, "%s", strings.TrimRight(line, " "))
	}
}
