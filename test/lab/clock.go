//go:build linux

package lab

import (
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/test/history"
)

// skewVariable names the file that holds a SkewableBinary's clockErrors. It is mapped, so a change reaches a running node.
const skewVariable = "ECHOMEM_TEST_SKEW"

// clockErrors is the layout of that file. The runtime below declares it again.
type clockErrors struct {
	Step  int64 // in seconds, of the wall clock alone
	Slews [255]struct {
		Start, By int64 // in nanoseconds, from when on the machine's monotonic clock; 0 ends the list
	}
}

// skewedRuntime is added to the runtime, so that timers follow a slew as they do on Linux.
const skewedRuntime = `package runtime

import "unsafe"

type clockErrors struct {
	step  int64
	slews [255]struct{ start, by int64 }
}

var (
	skew        *clockErrors
	slewAtStart int64
)

func SkewClocks(mapped unsafe.Pointer) {
	errors := (*clockErrors)(mapped)
	slewAtStart = errors.slewed(nanotime1())
	skew = errors
}

//go:nosplit
func (e *clockErrors) slewed(now int64) (by int64) {
	for i := range e.slews {
		s := &e.slews[i]
		if s.start == 0 || s.start > now {
			break
		}
		most := (now - s.start) / 12
		by += max(-most, min(most, s.by))
	}
	return by
}

//go:nosplit
func skewedNanotime() int64 {
	now := nanotime1()
	if skew != nil {
		now += skew.slewed(now) - slewAtStart
	}
	return now
}

func skewedNow() (sec int64, nsec int32, mono int64) {
	if sec, nsec, mono = time_now(); skew == nil {
		return sec, nsec, mono
	}
	by := skew.slewed(mono)
	wall := sec*1e9 + int64(nsec) + by
	return wall/1e9 + skew.step, int32(wall % 1e9), mono + by - slewAtStart
}
`

const skewedTime = `package time

import ("runtime"; "syscall"; "unsafe")

func init() {
	path, _ := syscall.Getenv("` + skewVariable + `")
	fd, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		return
	}
	defer syscall.Close(fd)
	mapped, err := syscall.Mmap(fd, 0, 4096, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	runtime.SkewClocks(unsafe.Pointer(&mapped[0]))
}
`

// SkewableBinary builds the product on a runtime whose clocks Skew and Slew can
// change. Go reads them without libc, so a preloaded library cannot do it.
//
// Its feeds also show a claim again if it is dropped and comes back, so that the checker can ask what needed it.
func SkewableBinary(t testing.TB) string {
	goroot, err := goEnv("GOROOT")
	if err != nil {
		t.Fatal(err)
	}
	in := func(file string) string { return filepath.Join(goroot, "src", file) }
	return EditedBinary(t,
		Edit{File: in("runtime/skew.go"), New: skewedRuntime},
		Edit{in("runtime/time_nofake.go"), "\treturn nanotime1()\n", "\treturn skewedNanotime()\n"},
		Edit{in("runtime/time.go"), "\treturn time_now()\n", "\treturn skewedNow()\n"},
		Edit{File: in("time/skew.go"), New: skewedTime},
		Edit{"internal/store/ledger/drop.go", "if seq >= s.returnsEnd {", "if true {"})
}

// Skew steps a node's wall clock to be wrong by whole seconds, apart from any slews, running or not. It needs a SkewableBinary.
func (l *Lab) Skew(node int, by time.Duration) {
	defer l.record(history.Event{Op: history.Skewed, Node: l.Nodes[node].Name, Skew: by}, history.Now())
	l.changeClock(node, func(e *clockErrors) { e.Step = int64(by / time.Second) })
}

// CommandOn is Command as a node's first agent, with that node's clock.
func (l *Lab) CommandOn(node int, args ...string) *exec.Cmd {
	cmd := l.Command(l.Nodes[node].As(0), args...)
	cmd.Env = append(cmd.Env, skewVariable+"="+l.skewFile(node))
	return cmd
}

// Slew makes a node's wall and monotonic clocks gain or lose a time, at history.SlewRate, once any earlier
// slew is over. It returns at once, with the time at which this one will be. It needs a SkewableBinary.
func (l *Lab) Slew(node int, by time.Duration) (over time.Time) {
	const notice = 200 * time.Millisecond // if the node saw the slew only after it began, its clocks would jump
	var monotonic unix.Timespec
	l.must(unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic))
	now, wait := history.Now(), notice
	l.changeClock(node, func(e *clockErrors) {
		i := 0
		for ; e.Slews[i].Start != 0; i++ {
			wait = max(wait, time.Duration(e.Slews[i].Start-monotonic.Nano())+time.Duration(e.Slews[i].By).Abs()*history.SlewRate)
		}
		e.Slews[i].Start, e.Slews[i].By = monotonic.Nano()+int64(wait), int64(by)
	})
	l.record(history.Event{Op: history.Slewed, Node: l.Nodes[node].Name, Skew: by}, now.Add(wait))
	return time.Now().Add(wait + by.Abs()*history.SlewRate)
}

// mostAhead returns how far a node's clock can be ahead, since it was last stepped.
func (l *Lab) mostAhead(node int) (by time.Duration) {
	l.changeClock(node, func(e *clockErrors) {
		by = time.Duration(e.Step) * time.Second
		for _, slew := range e.Slews {
			by += max(0, time.Duration(slew.By))
		}
	})
	return by
}

func (l *Lab) changeClock(node int, change func(*clockErrors)) {
	file, err := os.OpenFile(l.skewFile(node), os.O_RDWR, 0)
	l.must(err)
	var errors clockErrors
	l.must(binary.Read(file, binary.NativeEndian, &errors))
	change(&errors)
	_, err = file.Seek(0, 0)
	l.must(err)
	l.must(binary.Write(file, binary.NativeEndian, &errors))
	l.must(file.Close())
}

// skewFile makes the node's file if there is none yet.
func (l *Lab) skewFile(node int) string {
	path := filepath.Join(l.Dir, l.Nodes[node].Name+".skew")
	if _, err := os.Stat(path); err != nil {
		l.must(os.WriteFile(path, make([]byte, binary.Size(clockErrors{})), 0o600))
	}
	return path
}
