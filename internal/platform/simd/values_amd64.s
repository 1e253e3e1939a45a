#include "textflag.h"

DATA byteReversal<>+0(SB)/8, $0x0001020304050607
DATA byteReversal<>+8(SB)/8, $0x08090a0b0c0d0e0f
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// Y4 collects the bits in which a field differs from the first, Y5. The count is a positive multiple of 4.
TEXT ·loadFieldsAVX2(SB), NOSPLIT, $0-80
	MOVQ           values_base+0(FP), DI
	MOVQ           values_len+8(FP), CX
	MOVQ           data_base+24(FP), SI
	MOVQ           stride+48(FP), DX
	LEAQ           (DX)(DX*2), BX
	VBROADCASTI128 byteReversal<>(SB), Y1
	VPBROADCASTQ   shift+56(FP), Y2
	VPBROADCASTQ   mask+64(FP), Y3
	VPXOR          Y4, Y4, Y4
	VPBROADCASTQ   (SI), Y5
	VPSHUFB        Y1, Y5, Y5
	VPSRLVQ        Y2, Y5, Y5
	VPAND          Y3, Y5, Y5

nextValues:
	VMOVQ        (SI), X0
	VMOVHPS      (SI)(DX*1), X0, X0
	VMOVQ        (SI)(DX*2), X6
	VMOVHPS      (SI)(BX*1), X6, X6
	VINSERTI128  $1, X6, Y0, Y0
	VPSHUFB      Y1, Y0, Y0
	VPSRLVQ      Y2, Y0, Y0
	VPAND        Y3, Y0, Y0
	VMOVDQU      Y0, (DI)
	VPXOR        Y5, Y0, Y0
	VPOR         Y0, Y4, Y4
	LEAQ         (SI)(DX*4), SI
	ADDQ         $32, DI
	SUBQ         $4, CX
	JG           nextValues
	VEXTRACTI128 $1, Y4, X0
	VPOR         X4, X0, X0
	VPSHUFD      $0x4e, X0, X4
	VPOR         X4, X0, X0
	VMOVQ        X0, varyingBits+72(FP)
	VZEROUPPER
	RET

#define STORE_FIELD(value, word) SHLXQ R8, value, AX; BSWAPQ AX; ORQ AX, word

TEXT ·storeFieldsAVX2(SB), NOSPLIT, $0-64
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), CX
	MOVQ data_base+24(FP), DI
	MOVQ stride+48(FP), DX
	MOVQ shift+56(FP), R8
	LEAQ (DX)(DX*2), BX

nextValues:
	STORE_FIELD(0(SI), (DI))
	STORE_FIELD(8(SI), (DI)(DX*1))
	STORE_FIELD(16(SI), (DI)(DX*2))
	STORE_FIELD(24(SI), (DI)(BX*1))
	LEAQ (DI)(DX*4), DI
	ADDQ $32, SI
	SUBQ $4, CX
	JG   nextValues
	RET

// COPY_STRIDED copies an even count of values, if their width is size.
#define COPY_STRIDED(size, move, nextPair, otherWidth) \
	CMPQ R8, $size; \
	JNE  otherWidth; \
nextPair: \
	move (SI), AX; \
	move (SI)(BX*1), R9; \
	move AX, (DI); \
	move R9, (DI)(DX*1); \
	LEAQ (SI)(BX*2), SI; \
	LEAQ (DI)(DX*2), DI; \
	SUBQ $2, CX; \
	JG   nextPair; \
otherWidth:

TEXT ·copyStridedAVX2(SB), NOSPLIT, $0-80
	MOVQ destination_base+0(FP), DI
	MOVQ destinationStride+24(FP), DX
	MOVQ source_base+32(FP), SI
	MOVQ sourceStride+56(FP), BX
	MOVQ count+64(FP), CX
	MOVQ width+72(FP), R8
	COPY_STRIDED(8, MOVQ, copy8, below8)
	COPY_STRIDED(4, MOVL, copy4, below4)
	COPY_STRIDED(2, MOVW, copy2, below2)
	COPY_STRIDED(1, MOVB, copy1, done)
	RET

TEXT ·findVaryingBytesAVX2(SB), NOSPLIT, $0-40
	MOVQ    data_base+0(FP), SI
	MOVQ    data_len+8(FP), CX
	MOVQ    stride+24(FP), DX
	ADDQ    SI, CX
	VMOVDQU (SI), Y2
	VPXOR   Y1, Y1, Y1

nextValue:
	VPXOR     (SI), Y2, Y0
	VPOR      Y0, Y1, Y1
	ADDQ      DX, SI
	CMPQ      SI, CX
	JCS       nextValue
	VPXOR     Y0, Y0, Y0
	VPCMPEQB  Y0, Y1, Y1
	VPMOVMSKB Y1, AX
	NOTL      AX
	MOVQ      AX, varyingBytes+32(FP)
	VZEROUPPER
	RET

// The result counts the leading values of left that are below those of right. R9 is the offset within a value.
TEXT ·countOrderedAVX2(SB), NOSPLIT, $0-88
	MOVQ left_base+0(FP), SI
	MOVQ right_base+24(FP), DI
	MOVQ rightStride+48(FP), BX
	MOVQ width+56(FP), DX
	MOVQ maxCount+64(FP), CX
	JMP  checkCount

equalBytes:
	ADDQ $32, R9
	CMPQ R9, DX
	JL   compareBytes

equalValues:
	CMPB allowsEqual+72(FP), $0
	JEQ  done

nextValue:
	ADDQ DX, SI
	ADDQ BX, DI

checkCount:
	XORL R9, R9
	DECQ CX
	JL   done

compareBytes:
	VMOVDQU   (SI)(R9*1), Y0
	VPCMPEQB  (DI)(R9*1), Y0, Y0
	VPMOVMSKB Y0, AX
	INCL      AX
	JZ        equalBytes
	TZCNTL    AX, AX
	ADDQ      AX, R9
	CMPQ      R9, DX
	JGE       equalValues
	MOVBLZX   (SI)(R9*1), AX
	CMPB      AL, (DI)(R9*1)
	JCS       nextValue

done:
	NOTQ CX
	ADDQ maxCount+64(FP), CX
	MOVQ CX, count+80(FP)
	VZEROUPPER
	RET

// COPY_VALUE stops at an index outside data, whose last value is at offset R9.
#define COPY_VALUE \
	MOVQ    (BX)(R10*8), AX; \
	ANDQ    R8, AX; \
	IMULQ   DX, AX; \
	CMPQ    AX, R9; \
	JHI     done; \
	VMOVDQU (SI)(AX*1), Y0; \
	VMOVDQU Y0, (DI); \
	ADDQ    DX, DI; \
	INCQ    R10

TEXT ·copySelectedAVX2(SB), NOSPLIT, $0-96
	MOVQ output_base+0(FP), DI
	MOVQ data_base+24(FP), SI
	MOVQ data_len+32(FP), R9
	MOVQ selectors_base+48(FP), BX
	MOVQ selectors_len+56(FP), CX
	MOVQ indexMask+72(FP), R8
	MOVQ width+80(FP), DX
	SUBQ DX, R9
	XORL R10, R10
	LEAQ -32(SI)(DX*1), R11
	CMPQ DX, $32
	JG   nextLong

nextShort:
	COPY_VALUE
	CMPQ R10, CX
	JL   nextShort
	JMP  done

nextLong:
	COPY_VALUE
	VMOVDQU (R11)(AX*1), Y0
	VMOVDQU Y0, -32(DI)
	CMPQ    R10, CX
	JL      nextLong

done:
	MOVQ R10, count+88(FP)
	VZEROUPPER
	RET

// SHUFFLE_LANES adds to result the bytes that two vectors of indexes select from Y0 and Y1.
#define SHUFFLE_LANES(firstIndexes, secondIndexes, initial, result) \
	VPSHUFB firstIndexes, Y0, Y10; \
	VPSHUFB secondIndexes, Y1, Y11; \
	VPOR    initial, Y10, Y10; \
	VPOR    Y11, Y10, result

// Y2 to Y5 are the indexes of the four lanes for the first 32 bytes of an output, and Y6 and Y7 those of
// two lanes for the others. Y8 and Y9 are the constants. output is not empty.
TEXT ·shuffleValuesAVX2(SB), NOSPLIT, $0-72
	MOVQ    output_base+0(FP), DI
	MOVQ    output_len+8(FP), CX
	MOVQ    outputWidth+24(FP), DX
	MOVQ    data_base+32(FP), SI
	MOVQ    width+56(FP), BX
	MOVQ    shuffle+64(FP), AX
	VMOVDQU (AX), Y2
	VMOVDQU 64(AX), Y3
	VMOVDQU 128(AX), Y4
	VMOVDQU 192(AX), Y5
	VMOVDQU 32(AX), Y6
	VMOVDQU 96(AX), Y7
	VMOVDQU 256(AX), Y8
	VMOVDQU 288(AX), Y9
	ADDQ    DI, CX

nextValue:
	VBROADCASTI128 (SI), Y0
	VBROADCASTI128 16(SI), Y1
	SHUFFLE_LANES(Y2, Y3, Y8, Y12)
	CMPQ           BX, $32
	JG             longInput
	CMPQ           DX, $32
	JG             longOutput

storeValue:
	VMOVDQU Y12, (DI)
	ADDQ    BX, SI
	ADDQ    DX, DI
	CMPQ    DI, CX
	JCS     nextValue
	VZEROUPPER
	RET

longInput:
	VBROADCASTI128 32(SI), Y0
	VBROADCASTI128 48(SI), Y1
	SHUFFLE_LANES(Y4, Y5, Y12, Y12)
	JMP            storeValue

longOutput:
	SHUFFLE_LANES(Y6, Y7, Y9, Y13)
	VMOVDQU Y13, 32(DI)
	JMP     storeValue

TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI

nextLine:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JCS        nextLine
	RET
