// Command gen writes the assembly of package comb. It follows an upper bound of
// every limb through every instruction, and stops if one could overflow.
package main

import (
	"log"
	"os"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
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
	if err == nil {
		err = pass.Compile.Execute(file)
	}
	if err != nil {
		return nil, err
	}
	return printer.NewGoAsm(printer.Config{Name: "gen"}).Print(file)
}

func start() { asm, constants = build.NewContext(), map[uint64]operand.Mem{} }

// kernel writes a function. kernels_amd64.go declares it, and says what it does.
func kernel(name, parameters string, body func()) {
	asm.Function(name)
	asm.Attributes(attr.NOSPLIT)
	asm.SignatureExpr("func(" + parameters + ")")
	body()
	asm.VZEROUPPER()
	asm.RET()
}

func parameter(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }

func pointer(name string) operand.Mem { return operand.Mem{Base: parameter(name)} }
