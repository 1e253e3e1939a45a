#include "go_asm.h"
#include "textflag.h"

// The loops of this file handle the words from AX to CX, a positive multiple of 4.
#define NEXT_WORDS ADDQ $4, AX; CMPQ AX, CX; JL nextWords

// Y1 and Y2 hold the lowest and the highest result of each lane.
#define CLEAR_BOUNDS XORL AX, AX; VPCMPEQQ Y2, Y2, Y2; VPSRLQ $1, Y2, Y1; VPSLLQ $63, Y2, Y2
#define LOWER_BOUND VPCMPGTQ Y0, Y1, Y8; VBLENDVPD Y8, Y0, Y1, Y1
#define RAISE_BOUND VPCMPGTQ Y2, Y0, Y9; VBLENDVPD Y9, Y0, Y2, Y2
#define STORE_RESULTS VMOVDQU Y0, (DI)(AX*8); LOWER_BOUND; RAISE_BOUND
#define REDUCE_BOUNDS \
	VPERMQ $0x4e, Y1, Y0; LOWER_BOUND; VPSHUFD $0x4e, Y1, Y0; LOWER_BOUND; \
	VPERMQ $0x4e, Y2, Y0; RAISE_BOUND; VPSHUFD $0x4e, Y2, Y0; RAISE_BOUND; \
	VZEROUPPER

TEXT ·subtractConstantAVX2(SB), NOSPLIT, $0-72
	MOVQ         residuals_base+0(FP), DI
	MOVQ         residuals_len+8(FP), CX
	MOVQ         values_base+24(FP), SI
	VPBROADCASTQ constant+48(FP), Y3
	CLEAR_BOUNDS

nextWords:
	VMOVDQU (SI)(AX*8), Y0
	VPSUBQ  Y3, Y0, Y0
	STORE_RESULTS
	NEXT_WORDS
	REDUCE_BOUNDS
	VMOVQ   X1, lowest+56(FP)
	VMOVQ   X2, highest+64(FP)
	RET

TEXT ·subtractPreviousAVX2(SB), NOSPLIT, $0-64
	MOVQ residuals_base+0(FP), DI
	MOVQ residuals_len+8(FP), CX
	MOVQ values_base+24(FP), SI
	CLEAR_BOUNDS

nextWords:
	VMOVDQU 8(SI)(AX*8), Y0
	VPSUBQ  (SI)(AX*8), Y0, Y0
	STORE_RESULTS
	NEXT_WORDS
	REDUCE_BOUNDS
	VMOVQ   X1, lowest+48(FP)
	VMOVQ   X2, highest+56(FP)
	RET

#define LOAD_FRACTION VPBROADCASTQ Fraction_inversionMask(DX), Y3; VPBROADCASTQ Fraction_mantissa(DX), Y4; VPBROADCASTQ Fraction_shift(DX), Y5

// A product is (high half * mantissa + (low half * mantissa >> 32)) >> shift.
#define LOAD_PRODUCTS \
	VPXOR    (BX)(AX*8), Y3, Y6; \
	VPSRLQ   $32, Y6, Y7; \
	VPMULUDQ Y4, Y6, Y6; \
	VPMULUDQ Y4, Y7, Y7; \
	VPSRLQ   $32, Y6, Y6; \
	VPADDQ   Y7, Y6, Y6; \
	VPSRLVQ  Y5, Y6, Y6

TEXT ·subtractProductsAVX2(SB), NOSPLIT, $0-96
	MOVQ residuals_base+0(FP), DI
	MOVQ residuals_len+8(FP), CX
	MOVQ values_base+24(FP), SI
	MOVQ factors_base+48(FP), BX
	MOVQ fraction+72(FP), DX
	LOAD_FRACTION
	CLEAR_BOUNDS

nextWords:
	LOAD_PRODUCTS
	VMOVDQU (SI)(AX*8), Y0
	VPSUBQ  Y6, Y0, Y0
	STORE_RESULTS
	NEXT_WORDS
	REDUCE_BOUNDS
	VMOVQ   X1, lowest+80(FP)
	VMOVQ   X2, highest+88(FP)
	RET

TEXT ·addProductsAVX2(SB), NOSPLIT, $0-56
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ factors_base+24(FP), BX
	MOVQ fraction+48(FP), DX
	LOAD_FRACTION
	XORL AX, AX

nextWords:
	LOAD_PRODUCTS
	VPADDQ  (DI)(AX*8), Y6, Y0
	VMOVDQU Y0, (DI)(AX*8)
	NEXT_WORDS
	VZEROUPPER
	RET

TEXT ·copyFieldAVX2(SB), NOSPLIT, $0-72
	MOVQ         records_base+0(FP), DI
	MOVQ         records_len+8(FP), CX
	MOVQ         words_base+24(FP), SI
	VPBROADCASTQ keepMask+48(FP), Y1
	VPBROADCASTQ rotation+56(FP), Y2
	VPBROADCASTQ fieldMask+64(FP), Y3
	MOVQ         $64, AX
	SUBQ         rotation+56(FP), AX
	VMOVQ        AX, X4
	VPBROADCASTQ X4, Y4
	XORL         AX, AX

nextWords:
	VMOVDQU (SI)(AX*8), Y5
	VPSLLVQ Y2, Y5, Y0
	VPSRLVQ Y4, Y5, Y5
	VPOR    Y5, Y0, Y0
	VPAND   Y3, Y0, Y0
	VPAND   (DI)(AX*8), Y1, Y5
	VPOR    Y5, Y0, Y0
	VMOVDQU Y0, (DI)(AX*8)
	NEXT_WORDS
	VZEROUPPER
	RET

// The result is the start of the first 4 records with a tie. One more record follows records.
TEXT ·findTieAVX2(SB), NOSPLIT, $0-40
	MOVQ         records_base+0(FP), SI
	MOVQ         records_len+8(FP), CX
	VPBROADCASTQ indexMask+24(FP), Y1
	XORL         AX, AX

nextWords:
	VPOR     (SI)(AX*8), Y1, Y0
	VPOR     8(SI)(AX*8), Y1, Y2
	VPCMPEQQ Y2, Y0, Y0
	VPTEST   Y0, Y0
	JNZ      done
	NEXT_WORDS

done:
	MOVQ AX, index+32(FP)
	VZEROUPPER
	RET
