package main

import (
	"math"
	"slices"

	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

// allocator gives AVX2's registers to values, which avo cannot do once there are more than 16. It moves to the stack
// the value that needs a register latest.
type allocator struct {
	homes   map[reg.ID]operand.Mem
	uses    map[reg.ID][]use // those still to come
	holders [16]reg.ID       // 0 where a register is free
	stack   operand.Mem
	slots   []reg.ID
	read    []reg.ID // by the instruction in hand
	written []ir.Node
}

type use struct {
	at            int
	needsRegister bool
}

const registerBytes = 32

var registers = []reg.VecPhysical{
	reg.Y0, reg.Y1, reg.Y2, reg.Y3, reg.Y4, reg.Y5, reg.Y6, reg.Y7, reg.Y8, reg.Y9, reg.Y10, reg.Y11, reg.Y12, reg.Y13, reg.Y14, reg.Y15,
}

// allocate rewrites a function, whose values at first lie only in homes. Stack must be aligned to registerBytes.
func allocate(f *ir.Function, homes map[reg.ID]operand.Mem, stack operand.Mem) {
	a := allocator{homes: homes, uses: map[reg.ID][]use{}, stack: stack}
	for at, in := range f.Instructions() {
		for n, id := range inputs(in) {
			a.uses[id] = append(a.uses[id], use{at, !mayBeInMemory(in, n)})
		}
	}
	for _, node := range f.Nodes {
		if in, ok := node.(*ir.Instruction); ok {
			a.rewrite(in)
		} else {
			prove(!slices.ContainsFunc(slices.Concat(a.holders[:], a.slots), a.isLive), "no value outlives a label")
		}
		a.written = append(a.written, node)
	}
	f.Nodes = a.written
	if len(a.slots) > 0 {
		f.AllocLocal((len(a.slots) + 1) * registerBytes)
	}
}

func valueOf(op operand.Op) reg.ID {
	if r, ok := op.(reg.Register); ok && r.ID().IsVirtual() && r.Size() == registerBytes {
		return r.ID()
	}
	return 0
}

// inputs yields the values that an instruction reads, with their places among its operands.
func inputs(in *ir.Instruction) func(yield func(int, reg.ID) bool) {
	return func(yield func(int, reg.ID) bool) {
		for n, op := range in.Operands {
			id := valueOf(op)
			if id != 0 && slices.ContainsFunc(in.Inputs, func(input operand.Op) bool { return valueOf(input) == id }) && !yield(n, id) {
				return
			}
		}
	}
}

func mayBeInMemory(in *ir.Instruction, n int) bool {
	return n == 0 && in.Opcode != "VBLENDVPD" && !slices.ContainsFunc(in.Operands, operand.IsMem)
}

func (a *allocator) rewrite(in *ir.Instruction) {
	a.read = a.read[:0]
	for _, id := range inputs(in) {
		a.read = append(a.read, id)
	}
	operands := slices.Clone(in.Operands)
	for n, id := range inputs(in) {
		if a.holding(id) < 0 && !mayBeInMemory(in, n) {
			a.move(a.homes[id], a.take(id, a.read))
		}
	}
	for n, id := range inputs(in) {
		operands[n] = a.homes[id]
		if a.holding(id) >= 0 {
			operands[n] = registers[a.holding(id)]
		}
		a.uses[id] = a.uses[id][1:]
	}
	if len(in.Outputs) > 0 && valueOf(in.Outputs[0]) != 0 {
		id := valueOf(in.Outputs[0])
		if a.holding(id) < 0 {
			operands[len(operands)-1] = a.take(id, nil)
		}
		delete(a.homes, id)
	}
	if len(a.read) > 0 || !slices.Equal(operands, in.Operands) {
		// Only the registers in addresses are left for avo to follow.
		in.Operands, in.Inputs, in.Outputs, in.CancellingInputs = operands, operands, nil, false
	}
}

func (a *allocator) isLive(id reg.ID) bool { return len(a.uses[id]) > 0 }

func (a *allocator) holding(id reg.ID) int { return slices.Index(a.holders[:], id) }

// take gives a value a register, other than those of the values in keep.
func (a *allocator) take(id reg.ID, keep []reg.ID) reg.Register {
	best, latest := 0, -1
	for r, holder := range a.holders {
		if when := a.nextNeed(holder); when > latest && !slices.Contains(keep, holder) {
			best, latest = r, when
		}
	}
	if old := a.holders[best]; a.isLive(old) {
		if _, saved := a.homes[old]; !saved {
			a.homes[old] = a.newSlot(old)
			a.move(registers[best], a.homes[old])
		}
	}
	a.holders[best] = id
	return registers[best]
}

// nextNeed is the instruction at which a value is next missed. One that is in memory too is missed only where it must be in a register.
func (a *allocator) nextNeed(id reg.ID) int {
	if !a.isLive(id) {
		return math.MaxInt
	}
	_, saved := a.homes[id]
	if n := slices.IndexFunc(a.uses[id], func(u use) bool { return u.needsRegister || !saved }); n >= 0 {
		return a.uses[id][n].at
	}
	return math.MaxInt - 1
}

func (a *allocator) newSlot(id reg.ID) operand.Mem {
	n := slices.IndexFunc(a.slots, func(holder reg.ID) bool { return !a.isLive(holder) && !slices.Contains(a.read, holder) })
	if n < 0 {
		n, a.slots = len(a.slots), append(a.slots, 0)
	}
	a.slots[n] = id
	return a.stack.Offset(n * registerBytes)
}

func (a *allocator) move(from, to operand.Op) {
	in, err := x86.VMOVDQU(from, to)
	if err != nil {
		panic(err)
	}
	a.written = append(a.written, in)
}
