#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// Z8 holds the padding, Z9 the factors, Z10 and Z11 the mixers, and Z12 the sums.
#define BEGIN_HASHES \
	MOVQ         $const_hashPadding, AX; \
	VPBROADCASTQ AX, Z8; \
	VMOVDQU64    ·hashFactors(SB), Z9; \
	MOVQ         $const_firstMixer, AX; \
	VPBROADCASTQ AX, Z10; \
	MOVQ         $const_lastMixer, AX; \
	VPBROADCASTQ AX, Z11; \
	VPXORQ       Z12, Z12, Z12

// LOAD_PRODUCTS consumes the DX bytes at SI, whose mask is K1.
#define LOAD_PRODUCTS(vector) \
	VPBLENDMB (SI), Z8, K1, vector; \
	VPXORQ    Z8, vector, vector; \
	VPMULLQ   Z9, vector, vector; \
	ADDQ      DX, SI

// Each of these halves the number of partial sums of every value in a and b, and joins them in a.
#define ADD_WORDS(a, b) VPUNPCKLQDQ b, a, Z13; VPUNPCKHQDQ b, a, a; VPADDQ Z13, a, a
#define ADD_QUARTERS(a, b) VSHUFI64X2 $0x88, b, a, Z13; VSHUFI64X2 $0xdd, b, a, a; VPADDQ Z13, a, a

#define XOR_SHIFTED(count) VPSRLQ $count, Z0, Z13; VPXORQ Z13, Z0, Z0

#define HASH_GROUP(load) \
	load(Z0); load(Z1); load(Z2); load(Z3); load(Z4); load(Z5); load(Z6); load(Z7); \
	ADD_WORDS(Z0, Z1); ADD_WORDS(Z2, Z3); ADD_WORDS(Z4, Z5); ADD_WORDS(Z6, Z7); \
	ADD_QUARTERS(Z0, Z2); ADD_QUARTERS(Z4, Z6); ADD_QUARTERS(Z0, Z4); \
	XOR_SHIFTED(30); VPMULLQ Z10, Z0, Z0; XOR_SHIFTED(27); VPMULLQ Z11, Z0, Z0; XOR_SHIFTED(31); \
	VPADDQ Z0, Z12, Z12

#define END_HASHES ADD_WORDS(Z12, Z12); ADD_QUARTERS(Z12, Z12); ADD_QUARTERS(Z12, Z12); VZEROUPPER

TEXT ·sumUniformHashesAVX512(SB), NOSPLIT, $0-40
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	MOVQ width+24(FP), DX
	ADDQ SI, CX
	SET_BYTE_MASK(DX, K1)
	BEGIN_HASHES

nextGroup:
	HASH_GROUP(LOAD_PRODUCTS)
	CMPQ  SI, CX
	JCS   nextGroup
	END_HASHES
	VMOVQ X12, sum+32(FP)
	RET

// LOAD_NEXT abandons the group at a value that is long or ends outside data. R8 is the previous end.
#define LOAD_NEXT(vector) \
	MOVL (BX), DX; \
	ADDQ $4, BX; \
	CMPQ DX, R9; \
	JHI  done; \
	SUBQ R8, DX; \
	ADDQ DX, R8; \
	CMPQ DX, $64; \
	JHI  done; \
	SET_BYTE_MASK(DX, K1); \
	LOAD_PRODUCTS(vector)

TEXT ·sumHashesAVX512(SB), NOSPLIT, $0-72
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), R9
	MOVQ ends_base+24(FP), BX
	MOVQ ends_len+32(FP), CX
	MOVQ start+48(FP), R8
	ADDQ R8, SI
	XORL R10, R10
	BEGIN_HASHES

nextGroup:
	SUBQ $8, CX
	JL   done
	HASH_GROUP(LOAD_NEXT)
	ADDQ $8, R10
	JMP  nextGroup

done:
	END_HASHES
	VMOVQ X12, sum+56(FP)
	MOVQ  R10, count+64(FP)
	RET
