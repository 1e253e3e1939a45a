#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// SET_CLAMPED_MASK is SET_BYTE_MASK for any count.
#define SET_CLAMPED_MASK(count, mask) \
	MOVQ  $-1, AX; \
	CMPQ  count, $64; \
	JCC   2(PC); \
	BZHIQ count, AX, AX; \
	KMOVQ AX, mask

// COPY_BYTES clobbers its three registers, AX, K1 and Z1.
#define COPY_BYTES(label, source, target, count) \
label: \
	SET_CLAMPED_MASK(count, K1); \
	VMOVDQU8.Z (source), K1, Z1; \
	VMOVDQU8   Z1, K1, (target); \
	ADDQ       $64, source; \
	ADDQ       $64, target; \
	SUBQ       $64, count; \
	JG         label

// MEASURE_PREFIX sets length to the number of equal leading bytes, at most limit. It clobbers AX, CX, K1, Z1 and Z2.
#define MEASURE_PREFIX(left, right, limit, length) \
	XORL       length, length; \
compareVector: \
	MOVQ       limit, CX; \
	SUBQ       length, CX; \
	SET_CLAMPED_MASK(CX, K1); \
	VMOVDQU8.Z (left)(length*1), K1, Z1; \
	VMOVDQU8.Z (right)(length*1), K1, Z2; \
	VPCMPUB    $4, Z1, Z2, K1; \
	KMOVQ      K1, AX; \
	TZCNTQ     AX, AX; \
	ADDQ       AX, length; \
	CMPQ       CX, $64; \
	JLS        3(PC); \
	CMPQ       AX, $64; \
	JEQ        compareVector; \
	CMPQ       length, limit; \
	CMOVQHI    limit, length

// SI and R9 are the address and the length of a head, and R10 and R11 those of the previous one.
TEXT ·splitValuesAVX512(SB), NOSPLIT, $0-57
	MOVB $0, isDone+56(FP)
	MOVQ parts+0(FP), BX
	MOVQ Parts_Suffixes(BX), DI
	MOVQ Parts_Tails(BX), R12
	MOVQ Parts_TailLength(BX), R13
	MOVQ offsets_base+32(FP), R14
	SET_BYTE_MASK(R13, K2)
	MOVQ data_base+8(FP), R10
	XORL R11, R11
	XORL R8, R8

nextValue:
	MOVL       (R14)(R8*4), SI
	MOVL       4(R14)(R8*4), R9
	CMPQ       R9, data_len+16(FP)
	JHI        done
	SUBQ       SI, R9
	SUBQ       R13, R9
	JL         done
	ADDQ       data_base+8(FP), SI
	CMPQ       R11, R9
	CMOVQHI    R9, R11
	MEASURE_PREFIX(SI, R10, R11, DX)
	VMOVDQU8.Z (SI)(R9*1), K2, Z3
	VMOVDQU8   Z3, K2, (R12)
	ADDQ       R13, R12
	MOVQ       SI, R10
	MOVQ       R9, R11
	SUBQ       DX, R9
	MOVQ       Parts_PrefixLengths(BX), AX
	MOVQ       DX, (AX)(R8*8)
	MOVQ       Parts_SuffixLengths(BX), AX
	MOVQ       R9, (AX)(R8*8)
	ADDQ       DX, SI
	MOVQ       DI, DX
	ADDQ       R9, DI
	COPY_BYTES(copySuffix, SI, DX, R9)
	INCQ       R8
	CMPQ       R8, (Parts_PrefixLengths+8)(BX)
	JL         nextValue
	SUBQ       Parts_Suffixes(BX), DI
	MOVQ       DI, (Parts_Suffixes+8)(BX)
	MOVB       $1, isDone+56(FP)

done:
	VZEROUPPER
	RET

// Z0 holds the first 64 bytes of the head, so that only a longer prefix is read from output. R10 and R11 are the
// address and the length of the previous head, and DX and R9 the lengths of the prefix and the suffix.
TEXT ·joinValuesAVX512(SB), NOSPLIT, $16-33
	MOVB $0, isDone+32(FP)
	MOVQ parts+24(FP), BX
	MOVQ output_base+0(FP), DI
	MOVQ output_len+8(FP), AX
	ADDQ DI, AX
	MOVQ AX, outputEnd-8(SP)
	MOVQ Parts_Suffixes(BX), SI
	MOVQ (Parts_Suffixes+8)(BX), R14
	MOVQ Parts_Tails(BX), R12
	MOVQ Parts_TailLength(BX), R13
	SET_BYTE_MASK(R13, K2)
	XORL R11, R11
	XORL R8, R8

nextValue:
	MOVQ     Parts_PrefixLengths(BX), AX
	MOVQ     (AX)(R8*8), DX
	MOVQ     Parts_SuffixLengths(BX), AX
	MOVQ     (AX)(R8*8), R9
	CMPQ     DX, R11
	JHI      done
	SUBQ     R9, R14
	JCS      done
	LEAQ     (DX)(R9*1), R11
	LEAQ     (DI)(R11*1), AX
	ADDQ     R13, AX
	CMPQ     AX, outputEnd-8(SP)
	JHI      done
	SET_CLAMPED_MASK(DX, K3)
	SET_CLAMPED_MASK(R11, K4)
	KANDNQ   K4, K3, K3
	MOVQ     SI, CX
	SUBQ     DX, CX
	VMOVDQU8 (CX), K3, Z0
	VMOVDQU8 Z0, K4, (DI)
	ADDQ     R9, SI
	CMPQ     R11, $64
	JHI      longHead

copyTail:
	MOVQ       DI, R10
	ADDQ       R11, DI
	VMOVDQU8.Z (R12), K2, Z1
	VMOVDQU8   Z1, K2, (DI)
	ADDQ       R13, R12
	ADDQ       R13, DI
	INCQ       R8
	CMPQ       R8, (Parts_PrefixLengths+8)(BX)
	JL         nextValue
	MOVB       $1, isDone+32(FP)

done:
	VZEROUPPER
	RET

longHead:
	ADDQ DX, CX
	LEAQ (DI)(DX*1), R15
	COPY_BYTES(copySuffix, CX, R15, R9)
	MOVQ DI, R15
	COPY_BYTES(copyPrefix, R10, R15, DX)
	JMP  copyTail

// R11 is the number of bytes copied.
TEXT ·copyVariableAVX512(SB), NOSPLIT, $0-137
	MOVB $0, isDone+136(FP)
	MOVQ ends_base+24(FP), R12
	MOVQ start+48(FP), R13
	MOVQ sourceEnds_base+80(FP), R9
	MOVQ selectors_base+104(FP), BX
	MOVQ indexMask+128(FP), R10
	XORL R11, R11
	XORL R8, R8

nextValue:
	MOVQ (BX)(R8*8), SI
	ANDQ R10, SI
	CMPQ SI, sourceEnds_len+88(FP)
	JCC  done
	MOVL (R9)(SI*4), DX
	TESTQ SI, SI
	JZ   2(PC)
	MOVL -4(R9)(SI*4), SI
	CMPQ DX, data_len+64(FP)
	JHI  done
	SUBQ SI, DX
	JCS  done
	ADDQ data_base+56(FP), SI
	MOVQ output_base+0(FP), DI
	ADDQ R11, DI
	ADDQ DX, R11
	CMPQ R11, output_len+8(FP)
	JHI  done
	LEAQ (R11)(R13*1), AX
	MOVL AX, (R12)(R8*4)
	COPY_BYTES(copyValue, SI, DI, DX)
	INCQ R8
	CMPQ R8, selectors_len+112(FP)
	JL   nextValue
	MOVB $1, isDone+136(FP)

done:
	VZEROUPPER
	RET

// SI and R9 are the address and the length of a value, and R10 and R11 those of the previous one.
// A value that continues the previous one ends the count.
TEXT ·countVariableAscendingAVX512(SB), NOSPLIT, $0-56
	MOVQ data_base+0(FP), R10
	MOVQ ends_base+24(FP), BX
	MOVL (BX), R11
	XORL R8, R8

nextValue:
	INCQ    R8
	CMPQ    R8, ends_len+32(FP)
	JGE     done
	MOVL    -4(BX)(R8*4), SI
	MOVL    (BX)(R8*4), R9
	CMPQ    R9, data_len+8(FP)
	JHI     done
	SUBQ    SI, R9
	JCS     done
	ADDQ    data_base+0(FP), SI
	CMPQ    R11, R9
	CMOVQHI R9, R11
	MEASURE_PREFIX(SI, R10, R11, DX)
	CMPQ    DX, R11
	JEQ     done
	MOVBLZX (R10)(DX*1), AX
	MOVQ    SI, R10
	MOVQ    R9, R11
	CMPB    AX, (SI)(DX*1)
	JCS     nextValue

done:
	MOVQ R8, count+48(FP)
	VZEROUPPER
	RET

// The first pass finds the varying bits of 64 bytes, and in R13 how many of those bytes all keys have.
// Each word with varying bits then takes a pass, at offset R11 and with R12 bits extracted before it.
TEXT ·extractBitsAVX512(SB), NOSPLIT, $64-41
	MOVB   $0, isDone+40(FP)
	MOVQ   group+0(FP), BX
	MOVQ   KeyGroup_Records(BX), DI
	MOVQ   KeyGroup_IndexMask(BX), R9
	MOVQ   KeyGroup_Offsets(BX), R10
	MOVQ   KeyGroup_Data(BX), SI
	MOVQ   depth+8(FP), R15
	ADDQ   R15, SI
	MOVQ   (KeyGroup_Offsets+8)(BX), R11
	DECQ   R11
	MOVQ   (KeyGroup_Data+8)(BX), R14
	SUBQ   $8, R14
	MOVL   $64, R13
	XORL   R12, R12
	XORL   R8, R8
	VPXORQ Z2, Z2, Z2

compareKey:
	MOVQ       (DI)(R8*8), AX
	ANDQ       R9, AX
	CMPQ       AX, R11
	JCC        invalid
	MOVL       (R10)(AX*4), DX
	MOVL       4(R10)(AX*4), CX
	CMPQ       CX, R14
	JG         invalid
	SUBQ       DX, CX
	SUBQ       R15, CX
	JL         invalid
	CMPQ       CX, R13
	CMOVQLT    CX, R13
	SET_BYTE_MASK(R13, K1)
	VMOVDQU8.Z (SI)(DX*1), K1, Z1
	TESTQ      R8, R8
	JNZ        2(PC)
	VMOVDQA64  Z1, Z0
	VPTERNLOGQ $0xf6, Z0, Z1, Z2
	INCQ       R8
	CMPQ       R8, (KeyGroup_Records+8)(BX)
	JL         compareKey
	VMOVDQU8.Z Z2, K1, Z2
	VMOVDQU64  Z2, (SP)
	VPTESTMQ   Z2, Z2, K1
	KMOVB      K1, R15
	MOVQ       R9, R14

nextWord:
	TZCNTL  R15, R11
	JCS     done
	BLSRL   R15, R15
	SHLL    $3, R11
	MOVQ    (SP)(R11*1), DX
	BSWAPQ  DX
	POPCNTQ DX, CX
	ADDQ    CX, R12
	MOVQ    R12, CX
	SUBQ    bitLimit+16(FP), CX
	JLE     extractWord

	// The lowest CX varying bits do not fit. The byte of the highest of them is the next depth.
	SUBQ   CX, R12
	MOVQ   $-1, AX
	BZHIQ  CX, AX, AX
	PDEPQ  DX, AX, AX
	XORQ   AX, DX
	LZCNTQ AX, R13
	SHRQ   $3, R13
	ADDQ   R11, R13
	XORL   R15, R15

extractWord:
	ADDQ SI, R11
	MOVQ (KeyGroup_Records+8)(BX), R8
	NEGQ R12

extractKey:
	MOVQ   -8(DI)(R8*8), CX
	MOVQ   CX, AX
	ANDQ   R9, AX
	MOVL   (R10)(AX*4), AX
	MOVQ   (R11)(AX*1), AX
	BSWAPQ AX
	PEXTQ  DX, AX, AX
	SHLXQ  R12, AX, AX
	ANDQ   R14, CX
	ORQ    AX, CX
	MOVQ   CX, -8(DI)(R8*8)
	DECQ   R8
	JNZ    extractKey
	NEGQ   R12
	MOVQ   $-1, R14
	JMP    nextWord

invalid:
	XORL R13, R13
	JMP  2(PC)

done:
	MOVB $1, isDone+40(FP)
	MOVQ R12, bitCount+24(FP)
	ADDQ depth+8(FP), R13
	MOVQ R13, nextDepth+32(FP)
	VZEROUPPER
	RET
