#include "go_asm.h"
#include "textflag.h"

// SET_SECOND_OFFSET sets AX to the offset of the second vector of count bytes. A shorter value needs no
// second vector, and gets one within its padding instead of a branch.
#define SET_SECOND_OFFSET(count) \
	MOVL    $32, AX; \
	CMPQ    count, AX; \
	CMOVQLT count, AX

// COPY_BYTES accesses up to 32 more bytes. It clobbers its three registers, AX, Y2 and Y3.
#define COPY_BYTES(label, source, target, count) \
label: \
	SET_SECOND_OFFSET(count); \
	VMOVDQU (source), Y2; \
	VMOVDQU (source)(AX*1), Y3; \
	VMOVDQU Y2, (target); \
	VMOVDQU Y3, (target)(AX*1); \
	ADDQ    $64, source; \
	ADDQ    $64, target; \
	SUBQ    $64, count; \
	JG      label

// MEASURE_PREFIX sets length to the number of equal leading bytes, at most limit. It clobbers AX, CX, R15, Y2 and Y3.
#define MEASURE_PREFIX(left, right, limit, length) \
	XORL      length, length; \
compareVectors: \
	MOVQ      limit, CX; \
	SUBQ      length, CX; \
	SET_SECOND_OFFSET(CX); \
	ADDQ      length, AX; \
	VMOVDQU   (left)(length*1), Y2; \
	VMOVDQU   (left)(AX*1), Y3; \
	VPCMPEQB  (right)(length*1), Y2, Y2; \
	VPCMPEQB  (right)(AX*1), Y3, Y3; \
	VPMOVMSKB Y2, AX; \
	VPMOVMSKB Y3, R15; \
	SHLQ      $32, R15; \
	ORQ       R15, AX; \
	NOTQ      AX; \
	TZCNTQ    AX, AX; \
	ADDQ      AX, length; \
	CMPQ      CX, $64; \
	JLS       3(PC); \
	CMPQ      AX, $64; \
	JEQ       compareVectors; \
	CMPQ      length, limit; \
	CMOVQHI   limit, length

// SI and R9 are the address and the length of a head, and R10 and R11 those of the previous one.
TEXT ·splitValuesAVX2(SB), NOSPLIT, $0-57
	MOVB $0, isDone+56(FP)
	MOVQ parts+0(FP), BX
	MOVQ Parts_Suffixes(BX), DI
	MOVQ Parts_Tails(BX), R12
	MOVQ Parts_TailLength(BX), R13
	MOVQ offsets_base+32(FP), R14
	MOVQ data_base+8(FP), R10
	XORL R11, R11
	XORL R8, R8

nextValue:
	MOVL    (R14)(R8*4), SI
	MOVL    4(R14)(R8*4), R9
	CMPQ    R9, data_len+16(FP)
	JHI     done
	SUBQ    SI, R9
	SUBQ    R13, R9
	JL      done
	ADDQ    data_base+8(FP), SI
	CMPQ    R11, R9
	CMOVQHI R9, R11
	MEASURE_PREFIX(SI, R10, R11, DX)
	LEAQ    (SI)(R9*1), CX
	MOVQ    R12, R10
	MOVQ    R13, R11
	COPY_BYTES(copyTail, CX, R10, R11)
	ADDQ    R13, R12
	MOVQ    SI, R10
	MOVQ    R9, R11
	SUBQ    DX, R9
	MOVQ    Parts_PrefixLengths(BX), AX
	MOVQ    DX, (AX)(R8*8)
	MOVQ    Parts_SuffixLengths(BX), AX
	MOVQ    R9, (AX)(R8*8)
	ADDQ    DX, SI
	MOVQ    DI, DX
	ADDQ    R9, DI
	COPY_BYTES(copySuffix, SI, DX, R9)
	INCQ    R8
	CMPQ    R8, (Parts_PrefixLengths+8)(BX)
	JL      nextValue
	SUBQ    Parts_Suffixes(BX), DI
	MOVQ    DI, (Parts_Suffixes+8)(BX)
	MOVB    $1, isDone+56(FP)

done:
	VZEROUPPER
	RET

// Y0 and Y1 hold the first 64 bytes of the head, so that only a longer prefix is read from output. R10 and R11 are the
// address and the length of the previous head, and DX and R9 the lengths of the prefix and the suffix.
TEXT ·joinValuesAVX2(SB), NOSPLIT, $16-33
	MOVB $0, isDone+32(FP)
	MOVQ parts+24(FP), BX
	MOVQ output_base+0(FP), DI
	MOVQ DI, R10
	MOVQ output_len+8(FP), AX
	ADDQ DI, AX
	MOVQ AX, outputEnd-8(SP)
	LEAQ ·slidingMask+64(SB), AX
	MOVQ AX, maskEdge-16(SP)
	MOVQ Parts_Suffixes(BX), SI
	ADDQ $const_SuffixPaddingBytes, SI
	MOVQ (Parts_Suffixes+8)(BX), R14
	SUBQ $(2*const_SuffixPaddingBytes), R14
	MOVQ Parts_Tails(BX), R12
	MOVQ Parts_TailLength(BX), R13
	XORL R11, R11
	XORL R8, R8

nextValue:
	MOVQ      Parts_PrefixLengths(BX), AX
	MOVQ      (AX)(R8*8), DX
	MOVQ      Parts_SuffixLengths(BX), AX
	MOVQ      (AX)(R8*8), R9
	CMPQ      DX, R11
	JHI       done
	SUBQ      R9, R14
	JCS       done
	LEAQ      (DX)(R9*1), R11
	LEAQ      (DI)(R11*1), AX
	ADDQ      R13, AX
	CMPQ      AX, outputEnd-8(SP)
	JHI       done
	MOVL      $64, CX
	CMPQ      DX, CX
	CMOVQLT   DX, CX
	NEGQ      CX
	MOVQ      maskEdge-16(SP), AX
	VMOVDQU   (AX)(CX*1), Y2
	VMOVDQU   32(AX)(CX*1), Y3
	VPBLENDVB Y2, (SI)(CX*1), Y0, Y0
	VPBLENDVB Y3, 32(SI)(CX*1), Y1, Y1
	SET_SECOND_OFFSET(R11)
	VMOVDQU   Y0, (DI)
	VMOVDQU   Y1, (DI)(AX*1)
	MOVQ      SI, CX
	ADDQ      R9, SI
	CMPQ      R11, $64
	JHI       longHead

appendTail:
	MOVQ DI, R10
	LEAQ (DI)(R11*1), DX
	LEAQ (DX)(R13*1), DI
	MOVQ R12, CX
	MOVQ R13, R9
	COPY_BYTES(copyTail, CX, DX, R9)
	ADDQ R13, R12
	INCQ R8
	CMPQ R8, (Parts_PrefixLengths+8)(BX)
	JL   nextValue
	MOVB $1, isDone+32(FP)

done:
	VZEROUPPER
	RET

longHead:
	LEAQ (DI)(DX*1), R15
	COPY_BYTES(copyPrefix, R10, DI, DX)
	LEAQ (R15)(R9*1), DI
	SUBQ R11, DI
	COPY_BYTES(copySuffix, CX, R15, R9)
	JMP  appendTail

// R11 is the number of bytes copied.
TEXT ·copyVariableAVX2(SB), NOSPLIT, $0-137
	MOVB $0, isDone+136(FP)
	MOVQ ends_base+24(FP), R12
	MOVQ start+48(FP), R13
	MOVQ sourceEnds_base+80(FP), R9
	MOVQ selectors_base+104(FP), BX
	MOVQ indexMask+128(FP), R10
	XORL R11, R11
	XORL R8, R8

nextValue:
	MOVQ  (BX)(R8*8), SI
	ANDQ  R10, SI
	CMPQ  SI, sourceEnds_len+88(FP)
	JCC   done
	MOVL  (R9)(SI*4), DX
	TESTQ SI, SI
	JZ    2(PC)
	MOVL  -4(R9)(SI*4), SI
	CMPQ  DX, data_len+64(FP)
	JHI   done
	SUBQ  SI, DX
	JCS   done
	ADDQ  data_base+56(FP), SI
	MOVQ  output_base+0(FP), DI
	ADDQ  R11, DI
	ADDQ  DX, R11
	CMPQ  R11, output_len+8(FP)
	JHI   done
	LEAQ  (R11)(R13*1), AX
	MOVL  AX, (R12)(R8*4)
	COPY_BYTES(copyValue, SI, DI, DX)
	INCQ  R8
	CMPQ  R8, selectors_len+112(FP)
	JL    nextValue
	MOVB  $1, isDone+136(FP)

done:
	VZEROUPPER
	RET

// SI and R9 are the address and the length of a value, and R10 and R11 those of the previous one.
// A value that continues the previous one ends the count.
TEXT ·countVariableAscendingAVX2(SB), NOSPLIT, $0-56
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
TEXT ·extractBitsAVX2(SB), NOSPLIT, $64-41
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
	SUBQ   $const_ShortValueBytes, R14
	MOVL   $64, R13
	XORL   R12, R12
	XORL   R8, R8
	VPXOR  Y4, Y4, Y4
	VPXOR  Y5, Y5, Y5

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
	SET_SECOND_OFFSET(R13)
	ADDQ       DX, AX
	VMOVDQU    (SI)(DX*1), Y2
	VMOVDQU    (SI)(AX*1), Y3
	TESTQ      R8, R8
	JNZ        3(PC)
	VMOVDQA    Y2, Y0
	VMOVDQA    Y3, Y1
	VPXOR      Y0, Y2, Y2
	VPXOR      Y1, Y3, Y3
	VPOR       Y2, Y4, Y4
	VPOR       Y3, Y5, Y5
	INCQ       R8
	CMPQ       R8, (KeyGroup_Records+8)(BX)
	JL         compareKey
	LEAQ       ·slidingMask+64(SB), AX
	SUBQ       R13, AX
	VMOVDQU    (AX), Y2
	VMOVDQU    32(AX), Y3
	VPANDN     Y4, Y2, Y4
	VPANDN     Y5, Y3, Y5
	VMOVDQU    Y4, (SP)
	VMOVDQU    Y5, 32(SP)
	VPXOR      Y0, Y0, Y0
	VPCMPEQQ   Y0, Y4, Y4
	VPCMPEQQ   Y0, Y5, Y5
	VMOVMSKPD  Y4, R15
	VMOVMSKPD  Y5, AX
	SHLL       $4, AX
	ORL        AX, R15
	XORL       $0xff, R15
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
