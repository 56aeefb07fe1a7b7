#include "textflag.h"

#define MIX(at, sums) \
	VPXOR   at(SI), sums, sums \
	VPSRLD  $17, sums, Y5      \
	VPMULLD Y4, sums, sums     \
	VPXOR   Y5, sums, sums

// func mixWide(sums *[32]uint32, rows []byte)
TEXT ·mixWide(SB), NOSPLIT, $0-32
	MOVQ         sums+0(FP), DI
	MOVQ         rows_base+8(FP), SI
	MOVQ         rows_len+16(FP), CX
	MOVL         $16777619, AX
	VMOVD        AX, X4
	VPBROADCASTD X4, Y4
	VMOVDQU      0(DI), Y0
	VMOVDQU      32(DI), Y1
	VMOVDQU      64(DI), Y2
	VMOVDQU      96(DI), Y3

row:
	MIX(0, Y0)
	MIX(32, Y1)
	MIX(64, Y2)
	MIX(96, Y3)
	ADDQ $128, SI
	SUBQ $128, CX
	JG   row

	VMOVDQU Y0, 0(DI)
	VMOVDQU Y1, 32(DI)
	VMOVDQU Y2, 64(DI)
	VMOVDQU Y3, 96(DI)
	VZEROUPPER
	RET
