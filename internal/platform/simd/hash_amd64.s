#include "go_asm.h"
#include "textflag.h"

// Y8 holds the padding, Y9 and Y10 the keys, and Y12 the sums. R11 is the end of the ones in prefixMasks.
#define BEGIN_HASHES \
	MOVQ         $const_hashPadding, AX; \
	VMOVQ        AX, X8; \
	VPBROADCASTQ X8, Y8; \
	VMOVDQU      ·hashKeys(SB), Y9; \
	VPXOR        ·hashKeys+32(SB), Y8, Y10; \
	VPXOR        Y12, Y12, Y12; \
	LEAQ         ·prefixMasks+const_MaxStride(SB), R11

// SET_MASK sets Y11 to the mask of a value of DX bytes.
#define SET_MASK MOVQ R11, AX; SUBQ DX, AX; VMOVDQU (AX), Y11
#define MULTIPLY_HALVES(words, products) VPSRLQ $32, words, Y4; VPMULUDQ Y4, words, products
#define LOAD_TAIL(end) VPXOR -32(end), Y10, Y5; MULTIPLY_HALVES(Y5, Y5)

// These consume the DX bytes at SI.
#define LOAD_SHORT(a) VPXOR (SI), Y8, a; VPAND Y11, a, a; VPXOR Y9, a, a; MULTIPLY_HALVES(a, a); ADDQ DX, SI
#define LOAD_LONG(a) LOAD_SHORT(a); LOAD_TAIL(SI); VPADDQ Y5, a, a

// Each of these halves the number of partial sums of every value in a and b, and joins them in a.
#define ADD_WORDS(a, b) VPUNPCKLQDQ b, a, Y4; VPUNPCKHQDQ b, a, a; VPADDQ Y4, a, a
#define ADD_HALVES(a, b) VPERM2I128 $0x21, b, a, Y4; VPBLENDD $0xf0, b, a, a; VPADDQ Y4, a, a

#define HASH_GROUP(load) \
	load(Y0); load(Y1); load(Y2); load(Y3); \
	ADD_WORDS(Y0, Y1); ADD_WORDS(Y2, Y3); ADD_HALVES(Y0, Y2); \
	MULTIPLY_HALVES(Y0, Y1); VPADDQ Y0, Y1, Y1; MULTIPLY_HALVES(Y1, Y1); VPADDQ Y0, Y1, Y1; \
	VPADDQ Y1, Y12, Y12

#define END_HASHES ADD_WORDS(Y12, Y12); ADD_HALVES(Y12, Y12); VZEROUPPER

TEXT ·sumUniformHashesAVX2(SB), NOSPLIT, $0-40
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	MOVQ width+24(FP), DX
	ADDQ SI, CX
	BEGIN_HASHES
	SET_MASK
	CMPQ DX, $32
	JG   nextLong

nextShort:
	HASH_GROUP(LOAD_SHORT)
	CMPQ SI, CX
	JCS  nextShort
	JMP  done

nextLong:
	HASH_GROUP(LOAD_LONG)
	CMPQ SI, CX
	JCS  nextLong

done:
	END_HASHES
	VMOVQ X12, sum+32(FP)
	RET

// LOAD_NEXT abandons the group at a value that is too long or ends outside data. R8 is the previous end.
// The tail of a short value is read from prefixMasks, and cleared by the mask of its byte 32.
#define LOAD_NEXT(a) \
	MOVL         (BX), DX; \
	ADDQ         $4, BX; \
	CMPQ         DX, R9; \
	JHI          done; \
	SUBQ         R8, DX; \
	ADDQ         DX, R8; \
	CMPQ         DX, $const_MaxStride; \
	JHI          done; \
	SET_MASK; \
	LOAD_SHORT(a); \
	VPBROADCASTB 32(AX), Y6; \
	MOVQ         SI, AX; \
	CMPQ         DX, $32; \
	CMOVQLE      R11, AX; \
	LOAD_TAIL(AX); \
	VPAND        Y6, Y5, Y5; \
	VPADDQ       Y5, a, a

TEXT ·sumHashesAVX2(SB), NOSPLIT, $0-72
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), R9
	MOVQ ends_base+24(FP), BX
	MOVQ ends_len+32(FP), CX
	MOVQ start+48(FP), R8
	ADDQ R8, SI
	XORL R10, R10
	BEGIN_HASHES

nextGroup:
	SUBQ $4, CX
	JL   done
	HASH_GROUP(LOAD_NEXT)
	ADDQ $4, R10
	JMP  nextGroup

done:
	END_HASHES
	VMOVQ X12, sum+56(FP)
	MOVQ  R10, count+64(FP)
	RET
