#include "go_asm.h"
#include "textflag.h"

// func prefetch(end *byte, steps []step)
TEXT ·prefetch(SB), NOSPLIT, $0-32
	MOVQ end+0(FP), AX
	MOVQ steps_base+8(FP), BX
	MOVQ steps_len+16(FP), CX
	JMP  next

step:
	MOVLQSX    step_from(BX), DX
	MOVQ       DX, SI
	SARQ       $63, SI
	ANDQ       SI, DX
	PREFETCHT0 (AX)(DX*1)
	MOVLQSX    step_length(BX), SI
	DECQ       SI
	ORQ        $(const_stride-1), SI
	ADDQ       SI, DX
	PREFETCHT0 (AX)(DX*1)
	ADDQ       $step__size, BX

next:
	SUBQ $1, CX
	JGE  step
	RET
