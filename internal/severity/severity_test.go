package severity

import "testing"

func TestOf(t *testing.T) {
	for _, c := range []struct {
		subject, verdict, body string
		want                   Level
	}{
		{"png heap-buffer-overflow WRITE read.c copy_row < main", "reported", "", Critical},
		{"png heap-buffer-overflow READ read.c copy_row < main", "reported", "", High},
		{"png double-free row.c drop < main", "reported", "", Critical},
		{"png index-out-of-range row.go png.Row.At < main.main", "reported", "", High},
		{"png FPE sum.c main", "reported", "AddressSanitizer: FPE on unknown address", High},
		{"png memory-leak read.c new_row < WRITE", "reported", "LeakSanitizer: Direct leak", Medium},
		{"CVE-2031-0042", "exploitable", "", Critical},
		{"png cppcheck staticFunction a.c:3", "reported", "staticFunction", Low},
		{"png cppcheck staticFunction a.c:3", "reported", Note.Append("staticFunction"), Note},
		{"png SEGV a.c f < main", "exploitable", Medium.Append("") + "\n", Medium},
		{"png", "reported", "Severity: critical\nor so they say", Low},
		{"png", "reported", "Severity: grave", Low},
	} {
		if got := Of(c.subject, c.verdict, c.body); got != c.want {
			t.Errorf("%+v is %s", c, names[got])
		}
	}
}
