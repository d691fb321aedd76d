// Command gen writes the assembly of package comb. It follows an upper bound of
// every limb through every instruction, and stops if one could overflow.
package main

import (
	"log"
	"os"
	"strings"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/pass"
	"github.com/mmcloughlin/avo/printer"
	"github.com/mmcloughlin/avo/reg"
)

const output = "kernels_amd64.s"

// asm is the file being written. Its instructions take their destination last.
var asm *build.Context

func main() {
	text, err := generate()
	if err == nil {
		err = os.WriteFile(output, text, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func generate() ([]byte, error) {
	start()
	fieldKernels()
	curveKernels()
	hashKernels()
	file, err := asm.Result()
	if err != nil {
		return nil, err
	}
	for _, f := range file.Functions() {
		if allocate := unallocated[f.Name]; allocate != nil {
			allocate(f)
		}
	}
	if err := pass.Compile.Execute(file); err != nil {
		return nil, err
	}
	return printer.NewGoAsm(printer.Config{Name: "gen"}).Print(file)
}

// unallocated gives registers to each kernel's AVX2 body, once the file is whole.
var unallocated map[string]func(*ir.Function)

var stored map[string]operand.Mem

func start() {
	asm, stored, unallocated = build.NewContext(), map[string]operand.Mem{}, map[string]func(*ir.Function){}
}

// data returns the address of some constants.
func data(name string, values ...uint64) operand.Mem {
	if _, known := stored[name]; !known {
		stored[name] = asm.StaticGlobal(name)
		asm.DataAttributes(attr.RODATA | attr.NOPTR)
		for _, value := range values {
			asm.AppendDatum(operand.U64(value))
		}
	}
	return stored[name]
}

// function starts a function. kernels_amd64.go declares it, and says what it does.
func function(name, parameters string, body func()) {
	asm.Function(name)
	asm.SignatureExpr("func(" + parameters + ")")
	body()
}

// firstLane is how many bytes into each row of eight lanes a register's lanes start. It is nil if that is always 0.
var firstLane reg.Register

// kernel writes a function with a body for each processor. AVX2 goes through it twice, for four lanes each time, or
// once if the last parameter is "used" and is at most four.
func kernel(name, parameters string, body func()) {
	function(name, parameters, func() {
		asm.CMPB(operand.NewDataAddr(operand.Symbol{Name: "·IFMA"}, 0), operand.U8(0))
		asm.JE(operand.LabelRef("avx2"))
		cpu, firstLane = ifma{}, nil
		body()
		asm.VZEROUPPER()
		asm.RET()

		asm.Label("avx2")
		narrow, stack := avx2{map[reg.ID]operand.Mem{}, map[reg.ID]reg.VecVirtual{}}, operand.Mem{Base: asm.GP64()}
		cpu, firstLane = narrow, asm.GP64()
		asm.MOVQ(reg.RSP, stack.Base)
		asm.ADDQ(operand.U8(registerBytes-1), stack.Base)
		asm.ANDQ(operand.I8(-registerBytes), stack.Base)
		asm.MOVQ(operand.U32(registerBytes), firstLane)
		if strings.HasSuffix(parameters, "used int") {
			asm.CMPQ(parameter("used"), operand.U8(narrow.width()))
			asm.JG(operand.LabelRef("fourLanes"))
			asm.MOVQ(operand.U32(0), firstLane)
		}
		asm.Label("fourLanes")
		body()
		asm.SUBQ(operand.U8(registerBytes), firstLane)
		asm.JZ(operand.LabelRef("fourLanes"))
		asm.VZEROUPPER()
		asm.RET()
		unallocated[name] = func(f *ir.Function) { allocate(f, narrow.homes, stack) }
	})
}

func parameter(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }

// pointer returns a parameter that points to rows of eight lanes.
func pointer(name string) operand.Mem {
	r := parameter(name)
	if firstLane != nil {
		asm.ADDQ(firstLane, r)
	}
	return operand.Mem{Base: r}
}
