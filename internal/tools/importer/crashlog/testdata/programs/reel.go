package main

import (
	"os"
	"sort"
	"strconv"
)

type table struct{ rows []int }

var calls []func(int) int

func rows(b []int) func(int) int { return func(i int) int { return b[i] } }

func (t *table) cell() func(int) int { return func(i int) int { return t.rows[i] } }

func (t table) column() func(int) int { return func(i int) int { return t.rows[i] } }

func wrapped() func(int) int { return deep(nil) }

func deep(b []int) func(int) int { return func(i int) int { return b[i] } }

func pair(b []int) (get, last func(int) int) {
	get = func(i int) int { return b[i] }
	last = func(i int) int { return b[len(b)-i] }
	return get, last
}

//go:noinline
func routes(b []int) {
	calls = append(calls, func(i int) int { return b[i] })
	calls = append(calls, func(i int) int { return b[i+1] })
	calls = append(calls, func(i int) int {
		sort.Slice([]int{1, 2}, func(x, _ int) bool { return b[x] > i })
		return 0
	})
}

//go:noinline
func (t *table) routes() {
	calls = append(calls, func(i int) int { return t.rows[i] })
	calls = append(calls, func(i int) int { return t.rows[i+1] })
}

func at(b []int, i int) int { return b[i] }

func main() {
	calls = append(calls, func(i int) int { return at(nil, i) }, rows(nil), new(table).cell(), table{}.column(), wrapped())
	get, last := pair(nil)
	calls = append(calls, get, last)
	routes(nil)
	new(table).routes()
	n, _ := strconv.Atoi(os.Args[1])
	calls[n-1](n)
}
