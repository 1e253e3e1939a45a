#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

#define MOVE_GROUP \
	VMOVDQU8.Z (SI), K1, Z0; \
	VPERMB     Z0, Z1, Z0; \
	VMOVDQU8   Z0, K2, (DI)

TEXT ·moveBytesAVX512(SB), NOSPLIT, $0-56
	MOVQ         destination_base+0(FP), DI
	MOVQ         source_base+24(FP), SI
	MOVQ         move+48(FP), BX
	VMOVDQU64    byteMove_indexes(BX), Z1
	MOVQ         (byteMove_source+moveSide_groupBytes)(BX), R8
	MOVQ         (byteMove_destination+moveSide_groupBytes)(BX), R9
	KMOVQ        (byteMove_source+moveSide_groupSet)(BX), K1
	KMOVQ        (byteMove_destination+moveSide_groupSet)(BX), K2
	MOVQ         byteMove_groupCount(BX), CX
	TESTQ        CX, CX
	JZ           lastGroup

nextGroup:
	MOVE_GROUP
	ADDQ R8, SI
	ADDQ R9, DI
	DECQ CX
	JNZ  nextGroup

lastGroup:
	KMOVQ (byteMove_source+moveSide_lastGroup)(BX), K1
	KMOVQ (byteMove_destination+moveSide_lastGroup)(BX), K2
	MOVE_GROUP
	VZEROUPPER
	RET

// Every value is compared with the first. A partial value at the end is ignored.
TEXT ·findVaryingBitsAVX512(SB), NOSPLIT, $0-48
	MOVQ       varyingBits+0(FP), DI
	MOVQ       data_base+8(FP), SI
	MOVQ       data_len+16(FP), CX
	MOVQ       width+32(FP), DX
	VPXORQ     Z1, Z1, Z1
	SET_BYTE_MASK(DX, K1)
	SUBQ       DX, CX
	JL         done
	VMOVDQU8.Z (SI), K1, Z2
	LEAQ       (SI)(CX*1), CX

	// The second value of the last pair may be the first one again.
nextPair:
	LEAQ       (SI)(DX*1), BX
	CMPQ       BX, CX
	CMOVQHI    SI, BX
	VMOVDQU8.Z (SI), K1, Z0
	VMOVDQU8.Z (BX), K1, Z3
	VPTERNLOGQ $0x7e, Z2, Z3, Z0
	VPORQ      Z0, Z1, Z1
	LEAQ       (SI)(DX*2), SI
	CMPQ       SI, CX
	JLS        nextPair

done:
	VMOVDQU64 Z1, (DI)
	VPTESTMB  Z1, Z1, K1
	KMOVQ     K1, varyingBytes+40(FP)
	VZEROUPPER
	RET

// TEST_GREATER clears the zero flag if the first byte in which Z0 differs from Z1 is greater.
#define TEST_GREATER \
	VPCMPUB $4, Z0, Z1, K2; \
	VPCMPUB $1, Z0, Z1, K3; \
	KMOVQ   K2, AX; \
	KMOVQ   K3, BX; \
	BLSIQ   AX, AX; \
	TESTQ   AX, BX

TEXT ·countAscendingAVX512(SB), NOSPLIT, $0-40
	MOVQ       data_base+0(FP), SI
	MOVQ       data_len+8(FP), CX
	MOVQ       width+24(FP), DX
	XORL       R8, R8
	SET_BYTE_MASK(DX, K1)
	SUBQ       DX, CX
	JL         done
	VMOVDQU8.Z (SI), K1, Z0

nextValue:
	INCQ       R8
	ADDQ       DX, SI
	SUBQ       DX, CX
	JL         done
	VMOVDQA64  Z0, Z1
	VMOVDQU8.Z (SI), K1, Z0
	TEST_GREATER
	JNZ        nextValue

done:
	MOVQ R8, count+32(FP)
	VZEROUPPER
	RET

// COPY_VALUES stops at an index outside data, whose last value is at offset R9.
#define COPY_VALUES(label, vector) \
label: \
	MOVQ       (BX)(R10*8), AX; \
	ANDQ       R8, AX; \
	IMULQ      DX, AX; \
	CMPQ       AX, R9; \
	JHI        done; \
	VMOVDQU8.Z (SI)(AX*1), K1, vector; \
	VMOVDQU8   vector, K1, (DI); \
	ADDQ       DX, DI; \
	INCQ       R10; \
	CMPQ       R10, CX; \
	JL         label

TEXT ·copySelectedAVX512(SB), NOSPLIT, $0-96
	MOVQ  output_base+0(FP), DI
	MOVQ  data_base+24(FP), SI
	MOVQ  data_len+32(FP), R9
	MOVQ  selectors_base+48(FP), BX
	MOVQ  selectors_len+56(FP), CX
	MOVQ  indexMask+72(FP), R8
	MOVQ  width+80(FP), DX
	SUBQ  DX, R9
	XORL  R10, R10
	SET_BYTE_MASK(DX, K1)
	TESTQ CX, CX
	JZ    done
	CMPQ  DX, $32
	JG    nextLong
	COPY_VALUES(nextShort, Y0)
	JMP   done
	COPY_VALUES(nextLong, Z0)

done:
	MOVQ R10, count+88(FP)
	VZEROUPPER
	RET

TEXT ·countAtMostAVX512(SB), NOSPLIT, $0-56
	MOVQ       data_base+0(FP), SI
	MOVQ       data_len+8(FP), CX
	MOVQ       bound_base+24(FP), BX
	MOVQ       bound_len+32(FP), DX
	MOVQ       $-1, R8
	SET_BYTE_MASK(DX, K1)
	VMOVDQU8.Z (BX), K1, Z1

nextValue:
	INCQ       R8
	SUBQ       DX, CX
	JL         done
	VMOVDQU8.Z (SI), K1, Z0
	ADDQ       DX, SI
	TEST_GREATER
	JZ         nextValue

done:
	MOVQ R8, count+48(FP)
	VZEROUPPER
	RET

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
