#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// Z1 and Z2 hold the lowest and the highest result of each lane.
#define CLEAR_BOUNDS \
	VPTERNLOGQ $0xff, Z2, Z2, Z2; \
	VPSRLQ     $1, Z2, Z1; \
	VPSLLQ     $63, Z2, Z2

// STORE_RESULTS stores Z0 at DI, and advances DI and SI.
#define STORE_RESULTS \
	VMOVDQU64 Z0, K1, (DI); \
	VPMINSQ   Z0, Z1, K1, Z1; \
	VPMAXSQ   Z0, Z2, K1, Z2; \
	ADDQ      $64, SI; \
	ADDQ      $64, DI

#define REDUCE_LANES(operation, vector) \
	VALIGNQ   $4, vector, vector, Z0; \
	operation Z0, vector, vector; \
	VALIGNQ   $2, vector, vector, Z0; \
	operation Z0, vector, vector; \
	VALIGNQ   $1, vector, vector, Z0; \
	operation Z0, vector, vector

#define REDUCE_BOUNDS \
	REDUCE_LANES(VPMINSQ, Z1); \
	REDUCE_LANES(VPMAXSQ, Z2); \
	VZEROUPPER

TEXT ·subtractConstantAVX512(SB), NOSPLIT, $0-72
	MOVQ         residuals_base+0(FP), DI
	MOVQ         residuals_len+8(FP), CX
	MOVQ         values_base+24(FP), SI
	VPBROADCASTQ constant+48(FP), Z3
	CLEAR_BOUNDS
	BEGIN_WORDS
	VMOVDQU64.Z  (SI), K1, Z0
	VPSUBQ       Z3, Z0, Z0
	STORE_RESULTS
	END_WORDS
	REDUCE_BOUNDS
	VMOVQ        X1, lowest+56(FP)
	VMOVQ        X2, highest+64(FP)
	RET

TEXT ·subtractPreviousAVX512(SB), NOSPLIT, $0-64
	MOVQ        residuals_base+0(FP), DI
	MOVQ        residuals_len+8(FP), CX
	MOVQ        values_base+24(FP), SI
	CLEAR_BOUNDS
	BEGIN_WORDS
	VMOVDQU64.Z 8(SI), K1, Z0
	VPSUBQ.Z    (SI), Z0, K1, Z0
	STORE_RESULTS
	END_WORDS
	REDUCE_BOUNDS
	VMOVQ       X1, lowest+48(FP)
	VMOVQ       X2, highest+56(FP)
	RET

// A product is (high half * mantissa + (low half * mantissa >> 32)) >> shift.
TEXT ·addProductsAVX512(SB), NOSPLIT, $0-120
	MOVQ         sums_base+0(FP), DI
	MOVQ         sums_len+8(FP), CX
	MOVQ         values_base+24(FP), SI
	MOVQ         factors_base+48(FP), BX
	VPBROADCASTQ inversionMask+72(FP), Z3
	VPBROADCASTQ mantissa+80(FP), Z4
	VPBROADCASTQ shift+88(FP), Z5
	VPBROADCASTQ negationMask+96(FP), Z6
	CLEAR_BOUNDS
	BEGIN_WORDS
	VPXORQ.Z     (BX), Z3, K1, Z0
	VPSRLQ       $32, Z0, Z7
	VPMULUDQ     Z4, Z0, Z0
	VPMULUDQ     Z4, Z7, Z7
	VPSRLQ       $32, Z0, Z0
	VPADDQ       Z7, Z0, Z0
	VPSRLVQ      Z5, Z0, Z0
	VPXORQ       Z6, Z0, Z0
	VPSUBQ       Z6, Z0, Z0
	VPADDQ.Z     (SI), Z0, K1, Z0
	ADDQ         $64, BX
	STORE_RESULTS
	END_WORDS
	REDUCE_BOUNDS
	VMOVQ        X1, lowest+104(FP)
	VMOVQ        X2, highest+112(FP)
	RET

// Z2 holds the sum of the earlier vectors in every lane.
TEXT ·sumPrefixesAVX512(SB), NOSPLIT, $0-24
	MOVQ        values_base+0(FP), SI
	MOVQ        values_len+8(FP), CX
	VPXORQ      Z1, Z1, Z1
	VPXORQ      Z2, Z2, Z2
	VPTERNLOGQ  $0xff, Z3, Z3, Z3
	BEGIN_WORDS
	VMOVDQU64.Z (SI), K1, Z0
	VALIGNQ     $7, Z1, Z0, Z4
	VPADDQ      Z4, Z0, Z0
	VALIGNQ     $6, Z1, Z0, Z4
	VPADDQ      Z4, Z0, Z0
	VALIGNQ     $4, Z1, Z0, Z4
	VPADDQ      Z4, Z0, Z0
	VPERMQ      Z0, Z3, Z4
	VPADDQ      Z2, Z0, Z0
	VPADDQ      Z4, Z2, Z2
	VMOVDQU64   Z0, K1, (SI)
	ADDQ        $64, SI
	END_WORDS
	VZEROUPPER
	RET

TEXT ·packNarrowAVX512(SB), NOSPLIT, $0-64
	MOVQ         packed_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VPBROADCASTQ base+48(FP), Z1
	MOVQ         width+56(FP), DX
	MOVQ         $0x0101010101010101, AX
	SHLXQ        DX, AX, BX
	SUBQ         AX, BX
	BEGIN_WORDS
	VMOVDQU64.Z  (SI), K1, Z0
	VPSUBQ.Z     Z1, Z0, K1, Z0
	VPMOVQB      Z0, X0
	VMOVQ        X0, R8
	PEXTQ        BX, R8, R8
	MOVQ         R8, (DI)
	ADDQ         $64, SI
	ADDQ         DX, DI
	END_WORDS
	VZEROUPPER
	RET

TEXT ·packWideAVX512(SB), NOSPLIT, $0-72
	MOVQ         packed_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VPBROADCASTQ base+48(FP), Z1
	MOVQ         width+56(FP), DX
	MOVQ         layout+64(FP), BX
	VMOVDQU64    packingLayout_shifts(BX), Z2
	VMOVDQU64    packingLayout_storeIndexes(BX), Z3
	VMOVDQU64    (packingLayout_storeIndexes+64)(BX), Z4
	KMOVQ        packingLayout_storeMasks(BX), K2
	KMOVQ        (packingLayout_storeMasks+8)(BX), K3
	BEGIN_WORDS
	VMOVDQU64.Z  (SI), K1, Z0
	VPSUBQ.Z     Z1, Z0, K1, Z0
	VPSLLVQ      Z2, Z0, Z0
	VPERMB.Z     Z0, Z3, K2, Z5
	VPERMB.Z     Z0, Z4, K3, Z0
	VPORQ        Z5, Z0, Z0
	VMOVDQU64    Z0, (DI)
	ADDQ         $64, SI
	ADDQ         DX, DI
	END_WORDS
	VZEROUPPER
	RET

// R8 counts the unread bytes, and K2 holds those of one vector.
TEXT ·unpackAVX512(SB), NOSPLIT, $0-72
	MOVQ         packed_base+0(FP), SI
	MOVQ         packed_len+8(FP), R8
	MOVQ         values_base+24(FP), DI
	MOVQ         values_len+32(FP), CX
	VPBROADCASTQ base+48(FP), Z1
	MOVQ         width+56(FP), DX
	MOVQ         layout+64(FP), BX
	VMOVDQU64    packingLayout_shifts(BX), Z2
	VMOVDQU64    packingLayout_loadIndexes(BX), Z3
	SET_BYTE_MASK(DX, K2)
	VPBROADCASTQ AX, Z4
	BEGIN_WORDS
	CMPQ         R8, DX
	JGE          load
	SET_BYTE_MASK(R8, K2)

load:
	VMOVDQU8.Z (SI), K2, Z0
	VPERMB     Z0, Z3, Z0
	VPSRLVQ    Z2, Z0, Z0
	VPANDQ     Z4, Z0, Z0
	VPADDQ     Z1, Z0, Z0
	VMOVDQU64  Z0, K1, (DI)
	ADDQ       DX, SI
	SUBQ       DX, R8
	ADDQ       $64, DI
	END_WORDS
	VZEROUPPER
	RET
