#include "textflag.h"

// The values below the pivot move to the front of values (DI), and the others to the end of scratch (DX).
// A permuted vector is stored at both; its other lanes are overwritten later.
TEXT ·partitionAVX512(SB), NOSPLIT, $0-64
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVQ         scratch_base+24(FP), DX
	MOVQ         pivot+48(FP), R9
	VPBROADCASTQ R9, Z1
	LEAQ         ·partitionIndexes(SB), R8
	LEAQ         (DX)(CX*8), DX
	MOVQ         SI, DI
	SUBQ         $8, CX

nextVector:
	VMOVDQU64 (SI), Z0
	VPCMPUQ   $1, Z1, Z0, K1
	KMOVB     K1, AX
	VPMOVZXBQ (R8)(AX*8), Z2
	VPERMQ    Z0, Z2, Z0
	POPCNTL   AX, AX
	VMOVDQU64 Z0, (DI)
	VMOVDQU64 Z0, -64(DX)
	LEAQ      (DI)(AX*8), DI
	LEAQ      -64(DX)(AX*8), DX
	ADDQ      $64, SI
	SUBQ      $8, CX
	JGE       nextVector
	ADDQ      $8, CX
	JZ        done

nextValue:
	MOVQ  (SI), BX
	MOVQ  BX, (DI)
	MOVQ  BX, -8(DX)
	XORL  AX, AX
	CMPQ  BX, R9
	SETCS AL
	LEAQ  (DI)(AX*8), DI
	LEAQ  -8(DX)(AX*8), DX
	ADDQ  $8, SI
	DECQ  CX
	JNZ   nextValue

done:
	SUBQ values_base+0(FP), DI
	SHRQ $3, DI
	MOVQ DI, lowCount+56(FP)
	VZEROUPPER
	RET

// The network is a bitonic sort in which position = lane * register count + register, so that most
// comparisons are between whole registers. Z16 and Z17 are temporary.

// XORn permutes lane i with lane i^n. LOWn holds the lanes in which the bit n is clear, and HIGHn the others.
#define XOR1 Z21
#define XOR2 Z22
#define XOR3 Z23
#define XOR4 Z24
#define XOR7 Z27
#define LOW1 K1
#define HIGH1 K2
#define LOW2 K3
#define HIGH2 K4
#define LOW4 K5
#define HIGH4 K6

#define SET_PERMUTATION(indexes, vector) MOVQ $indexes, AX; VMOVQ AX, X16; VPMOVZXBQ X16, vector
#define SET_LANES(lanes, low, high) MOVL $lanes, AX; KMOVB AX, low; KNOTB low, high

#define ORDER(a, b) VPMINUQ a, b, Z16; VPMAXUQ a, b, b; VMOVDQA64 Z16, a
#define ORDER4(a, b, c, d, e, f, g, h) ORDER(a, b); ORDER(c, d); ORDER(e, f); ORDER(g, h)

// SORT8 sorts each lane across 8 registers by odd-even merges. MERGE8 sorts lanes that are bitonic.
#define SORT8(a, b, c, d, e, f, g, h) \
	ORDER4(a, b, c, d, e, f, g, h); ORDER4(a, c, b, d, e, g, f, h); ORDER(b, c); ORDER(f, g); \
	ORDER4(a, e, b, f, c, g, d, h); ORDER(c, e); ORDER(d, f); ORDER(b, c); ORDER(d, e); ORDER(f, g)
#define MERGE8(a, b, c, d, e, f, g, h) \
	ORDER4(a, e, b, f, c, g, d, h); ORDER4(a, c, b, d, e, g, f, h); ORDER4(a, b, c, d, e, f, g, h)
#define MERGE_64 MERGE8(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
#define MERGE_HALVES MERGE_64; MERGE8(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
#define MERGE_128 ORDER4(Z0, Z8, Z1, Z9, Z2, Z10, Z3, Z11); ORDER4(Z4, Z12, Z5, Z13, Z6, Z14, Z7, Z15); MERGE_HALVES

// MIRROR orders each position of two registers with its mirror image. ORDER_LANES orders lanes within each.
#define SELECT(a, other, low, high) VPMINUQ other, a, low, a; VPMAXUQ other, a, high, a
#define MIRROR(a, b, xor, low, high) VPERMQ b, xor, Z16; VPERMQ a, xor, Z17; SELECT(a, Z16, low, high); SELECT(b, Z17, low, high)
#define ORDER_LANES(a, b, xor, low, high) VPERMQ a, xor, Z16; VPERMQ b, xor, Z17; SELECT(a, Z16, low, high); SELECT(b, Z17, low, high)
#define PAIRS_64(step, xor, low, high) \
	step(Z0, Z7, xor, low, high); step(Z1, Z6, xor, low, high); step(Z2, Z5, xor, low, high); step(Z3, Z4, xor, low, high)
#define PAIRS_128(step, xor, low, high) \
	step(Z0, Z15, xor, low, high); step(Z1, Z14, xor, low, high); step(Z2, Z13, xor, low, high); step(Z3, Z12, xor, low, high); \
	step(Z4, Z11, xor, low, high); step(Z5, Z10, xor, low, high); step(Z6, Z9, xor, low, high); step(Z7, Z8, xor, low, high)
#define MERGE_LANES(pairs, merge) \
	pairs(MIRROR, XOR1, LOW1, HIGH1); merge; \
	pairs(MIRROR, XOR3, LOW2, HIGH2); pairs(ORDER_LANES, XOR1, LOW1, HIGH1); merge; \
	pairs(MIRROR, XOR7, LOW4, HIGH4); pairs(ORDER_LANES, XOR2, LOW2, HIGH2); pairs(ORDER_LANES, XOR1, LOW1, HIGH1); merge

#define SWAP(a, b, xor, low, high) VMOVDQA64 a, Z16; VPERMQ b, xor, high, a; VPERMQ Z16, xor, low, b
#define SWAP4(a, b, c, d, e, f, g, h, xor, low, high) \
	SWAP(a, b, xor, low, high); SWAP(c, d, xor, low, high); SWAP(e, f, xor, low, high); SWAP(g, h, xor, low, high)
#define TRANSPOSE(a, b, c, d, e, f, g, h) \
	SWAP4(a, b, c, d, e, f, g, h, XOR1, LOW1, HIGH1); SWAP4(a, c, b, d, e, g, f, h, XOR2, LOW2, HIGH2); SWAP4(a, e, b, f, c, g, d, h, XOR4, LOW4, HIGH4)

// BX has a bit for each position that exists. The others hold the greatest value, Z18.
#define LOAD(a) KMOVB BX, K7; SHRQ $8, BX; VPBLENDMQ (SI), Z18, K7, a; ADDQ $64, SI
#define STORE(a) KMOVB BX, K7; SHRQ $8, BX; VMOVDQU64 a, K7, (DI); ADDQ $64, DI
#define TRANSFER8(transfer, positions, a, b, c, d, e, f, g, h) \
	MOVQ positions, BX; transfer(a); transfer(b); transfer(c); transfer(d); transfer(e); transfer(f); transfer(g); transfer(h)

TEXT ·sortNetworkAVX512(SB), NOSPLIT, $0-48
	MOVQ       sorted_base+0(FP), DI
	MOVQ       values_base+24(FP), SI
	MOVQ       values_len+32(FP), CX
	VPTERNLOGQ $0xff, Z18, Z18, Z18
	SET_PERMUTATION(0x0607040502030001, XOR1)
	SET_PERMUTATION(0x0504070601000302, XOR2)
	SET_PERMUTATION(0x0405060700010203, XOR3)
	SET_PERMUTATION(0x0302010007060504, XOR4)
	SET_PERMUTATION(0x0001020304050607, XOR7)
	SET_LANES(0x55, LOW1, HIGH1)
	SET_LANES(0x33, LOW2, HIGH2)
	SET_LANES(0x0f, LOW4, HIGH4)
	MOVQ       $-1, DX
	CMPQ       CX, $64
	JG         sort128
	BZHIQ      CX, DX, DX
	TRANSFER8(LOAD, DX, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	SORT8(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	MERGE_LANES(PAIRS_64, MERGE_64)
	TRANSPOSE(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	TRANSFER8(STORE, DX, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	VZEROUPPER
	RET

sort128:
	SUBQ  $64, CX
	BZHIQ CX, DX, DX
	TRANSFER8(LOAD, $-1, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	TRANSFER8(LOAD, DX, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	SORT8(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	SORT8(Z15, Z14, Z13, Z12, Z11, Z10, Z9, Z8)
	MERGE_128
	MERGE_LANES(PAIRS_128, MERGE_128)
	TRANSPOSE(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	TRANSPOSE(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	TRANSFER8(STORE, $-1, Z0, Z8, Z1, Z9, Z2, Z10, Z3, Z11)
	TRANSFER8(STORE, DX, Z4, Z12, Z5, Z13, Z6, Z14, Z7, Z15)
	VZEROUPPER
	RET
