#include "go_asm.h"
#include "textflag.h"

#define LEFT     SI
#define STREAM   DI
#define OFFSET   R8
#define LENGTH   R9
#define LITERALS R10
#define STEP     R11
#define END      R12
#define LAST     R13
#define TABLES   R14
#define USED     R15

// BITS puts in AX those that a field of the three states asks for.
#define BITS(field) \
	MOVBLZX field(LITERALS), CX  \
	ADDB    field(LENGTH), CX    \
	ADDB    field(OFFSET), CX    \
	SUBQ    CX, LEFT             \
	JLT     malformed            \
	MOVQ    LEFT, AX             \
	MOVQ    LEFT, CX             \
	SHRQ    $3, AX               \
	ANDQ    $7, CX               \
	SHRXQ   CX, (STREAM)(AX*1), AX

// TAKE moves so many bits from AX to a register.
#define TAKE(count, to) \
	MOVBLZX count, CX  \
	BZHIQ   CX, AX, to \
	SHRXQ   CX, AX, AX

// AFTER moves to the next state of a kind.
#define AFTER(state, kind) \
	TAKE(state_nextBits(state), BX) \
	MOVWLZX state_next(state), CX   \
	ADDQ    CX, BX                  \
	LEAQ    (kind*state__size<<const_lengthsLog)(TABLES)(BX*8), state

// func readAndPrefetch(r *stepReader, steps []step, knownEnd *byte) (end, used int)
TEXT ·readAndPrefetch(SB), NOSPLIT, $32-56
	MOVQ r+0(FP), AX
	MOVQ stepReader_stream(AX), STREAM
	MOVQ stepReader_left(AX), LEFT
	MOVQ stepReader_tables(AX), TABLES
	LEAQ stepReader_offset(AX), OFFSET
	LEAQ stepReader_length(AX), LENGTH
	LEAQ stepReader_literals(AX), LITERALS
	MOVQ stepReader_start(AX), END
	MOVQ stepReader_known(AX), BX
	MOVQ BX, known-8(SP)
	MOVQ steps_base+8(FP), STEP
	MOVQ steps_len+16(FP), BX
	MOVQ BX, count-16(SP)
	XORL USED, USED

	// firstRepeats
	MOVQ $1, LAST
	MOVQ $4, second-24(SP)
	MOVQ $8, third-32(SP)

sequence:
	// BX is the literals, DX the length, and AX the offset as it was written.
	BITS(state_lowBits)
	TAKE(state_lowBits(LITERALS), BX)
	TAKE(state_lowBits(LENGTH), DX)
	MOVBLZX state_lowBits(OFFSET), CX
	BZHIQ   CX, AX, AX
	ADDL    state_least(LITERALS), BX
	ADDL    state_least(LENGTH), DX
	ADDL    state_least(OFFSET), AX
	SUBQ    $3, AX
	JLE     repeat

pushThird:
	MOVQ second-24(SP), CX
	MOVQ CX, third-32(SP)

pushSecond:
	MOVQ LAST, second-24(SP)
	MOVQ AX, LAST

locate:
	// AX is the copy's first byte, and BX then its last.
	ADDQ BX, USED
	ADDQ BX, END
	MOVQ END, AX
	SUBQ LAST, AX
	ADDQ DX, END
	MOVL BX, step_literals(STEP)
	MOVL DX, step_length(STEP)
	MOVL AX, step_from(STEP)
	LEAQ -1(AX)(DX*1), BX
	XORQ AX, BX
	MOVQ known-8(SP), CX
	ADDQ AX, CX
	ORQ  CX, BX
	JMI  malformed

	// A prefetch cannot fault, so a copy from the text needs no branch.
	DECQ       DX
	ORQ        $(const_stride-1), DX
	ADDQ       knownEnd+32(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 (AX)(DX*1)

	ADDQ $step__size, STEP
	DECQ count-16(SP)
	JEQ  last
	BITS(state_nextBits)
	AFTER(OFFSET, const_offsets)
	AFTER(LENGTH, const_matchLengths)
	AFTER(LITERALS, const_literalLengths)
	JMP  sequence

repeat:
	// With no literals, each number stands for the next repeat.
	CMPQ BX, $1
	ADCQ $2, AX
	JEQ  locate
	CMPQ AX, $2
	MOVQ second-24(SP), AX
	JLT  pushSecond
	MOVQ third-32(SP), AX
	JEQ  pushThird

malformed:
	MOVQ $-1, end+40(FP)
	MOVQ $0, used+48(FP)
	RET

last:
	TESTQ LEFT, LEFT
	JNE   malformed
	MOVQ  END, end+40(FP)
	MOVQ  USED, used+48(FP)
	RET
