#include "textflag.h"

// FOLD multiplies each 16 bytes of sum by the factors in Z4, and adds next. 0x96 is the truth table of a three-way XOR.
#define FOLD(next, sum) \
	VPCLMULQDQ $0x00, Z4, sum, Z5; \
	VPCLMULQDQ $0x11, Z4, sum, sum; \
	VPTERNLOGQ $0x96, next, Z5, sum

TEXT ·foldVectors(SB), NOSPLIT, $64-36
	MOVL remainder+0(FP), AX
	MOVQ data+8(FP), SI
	MOVQ sizeBytes+16(FP), CX
	MOVQ factors+24(FP), DX

	VMOVD           AX, X0
	VPXORQ          (SI), Z0, Z0
	VMOVDQU64       64(SI), Z1
	VMOVDQU64       128(SI), Z2
	VMOVDQU64       192(SI), Z3
	VBROADCASTI32X4 (DX), Z4

strides:
	ADDQ $256, SI
	SUBQ $256, CX
	CMPQ CX, $256
	JLT  join
	FOLD((SI), Z0)
	FOLD(64(SI), Z1)
	FOLD(128(SI), Z2)
	FOLD(192(SI), Z3)
	JMP  strides

join:
	VBROADCASTI32X4 16(DX), Z4
	FOLD(Z1, Z0)
	FOLD(Z2, Z0)
	FOLD(Z3, Z0)

vectors:
	TESTQ CX, CX
	JEQ   reduce
	FOLD((SI), Z0)
	ADDQ  $64, SI
	SUBQ  $64, CX
	JMP   vectors

reduce:
	VMOVDQU64 Z0, (SP)
	VZEROUPPER
	XORL      AX, AX

words:
	CRC32Q (SP)(CX*8), AX
	INCQ   CX
	CMPQ   CX, $8
	JLT    words
	MOVL   AX, ret+32(FP)
	RET
