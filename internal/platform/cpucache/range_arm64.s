#include "textflag.h"

TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD sizeBytes+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET

TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVD addresses+0(FP), R0
	MOVD count+8(FP), R1

loop:
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL1KEEP
	SUBS   $1, R1
	BNE    loop
	RET
