//go:build ignore

// Each argument names a bug. Built as a C archive, libFuzzer's input does.
package main

/*
#include <stdlib.h>
static void quench(char *p, int n) { p[n] = 1; }
*/
import "C"

import (
	"os"
	"strings"
	"time"
	"unsafe"
)

type anvil struct{ blows []int }

func (a *anvil) strike(n int) int { return a.blows[n] }
func share[T int | int64](n T) T  { return 7 / n }
func temper(n int)                { _ = strings.Repeat("x", -n) }
func fold(n int) int              { return bend(n) + 1 }
func bend(n int) int              { return fold(n+1) + 1 }
func cool(n int)                  { C.quench((*C.char)(C.malloc(4)), C.int(n)) }
func reuse()                      { p := (*int32)(C.malloc(4)); C.free(unsafe.Pointer(p)); *p = 1 }

var heat int

func stoke(wait time.Duration) { time.Sleep(wait); heat = 1 }
func gauge(wait time.Duration) { time.Sleep(wait); os.Stdout.Write(make([]byte, heat)[:0]) }

func run(bug string) {
	n := len(bug)
	switch bug {
	case "index":
		new(anvil).strike(n)
	case "nil":
		(*anvil)(nil).strike(n)
	case "divide":
		share(n - 6)
	case "repeat":
		temper(n)
	case "recursion":
		fold(n)
	case "cgo":
		cool(n + 1)
	case "freed":
		reuse()
	case "race":
		wait := time.Duration(len(os.Getenv("SWAP"))) * 100 * time.Millisecond
		go stoke(wait)
		go gauge(100*time.Millisecond - wait)
		time.Sleep(300 * time.Millisecond)
	}
}

//export LLVMFuzzerTestOneInput
func LLVMFuzzerTestOneInput(data *C.char, size C.size_t) C.int {
	run(C.GoStringN(data, C.int(size)))
	return 0
}

func main() { run(os.Args[len(os.Args)-1]) }
