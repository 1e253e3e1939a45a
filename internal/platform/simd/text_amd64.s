#include "textflag.h"

#define BROADCAST_BYTE(value, register) \
	MOVL         $value, DX; \
	VMOVD        DX, X0; \
	VPBROADCASTB X0, register

// LOAD_TABLE puts the six rows of printable characters of the table at AX into Y8 to Y13.
#define LOAD_TABLE \
	VBROADCASTI128 32(AX), Y8; \
	VBROADCASTI128 48(AX), Y9; \
	VBROADCASTI128 64(AX), Y10; \
	VBROADCASTI128 80(AX), Y11; \
	VBROADCASTI128 96(AX), Y12; \
	VBROADCASTI128 112(AX), Y13; \
	BROADCAST_BYTE(0x10, Y6); \
	BROADCAST_BYTE(0x70, Y7); \
	VPCMPEQB       Y5, Y5, Y5

// The saturating addition sets the high bit of a byte outside the row, for which the shuffle gives 0.
#define LOOK_UP_ROW(row) \
	VPSUBB   Y6, Y0, Y0; \
	VPADDUSB Y7, Y0, Y2; \
	VPSHUFB  Y2, row, Y2; \
	VPOR     Y2, Y1, Y1

// TRANSLATE sets Y1 to the values of the characters in Y0, and keeps the least values in Y5.
#define TRANSLATE \
	VPSUBB  Y6, Y0, Y0; \
	VPXOR   Y1, Y1, Y1; \
	LOOK_UP_ROW(Y8); \
	LOOK_UP_ROW(Y9); \
	LOOK_UP_ROW(Y10); \
	LOOK_UP_ROW(Y11); \
	LOOK_UP_ROW(Y12); \
	LOOK_UP_ROW(Y13); \
	VPMINUB Y1, Y5, Y5

// TEST_VALUES sets the zero flag if no value was 0.
#define TEST_VALUES \
	VPXOR    Y0, Y0, Y0; \
	VPCMPEQB Y0, Y5, Y5; \
	VPTEST   Y5, Y5

// The last vector overlaps the one before it.
TEXT ·translateASCIIAVX2(SB), NOSPLIT, $0-57
	MOVQ output_base+0(FP), DI
	MOVQ text_base+24(FP), SI
	MOVQ text_len+32(FP), CX
	MOVQ table+48(FP), AX
	LOAD_TABLE
	SUBQ $32, CX
	MOVQ $-32, BX

nextVector:
	ADDQ    $32, BX
	CMPQ    BX, CX
	CMOVQGT CX, BX
	VMOVDQU (SI)(BX*1), Y0
	TRANSLATE
	VMOVDQU Y1, (DI)(BX*1)
	JL      nextVector
	TEST_VALUES
	SETEQ   isValid+56(FP)
	VZEROUPPER
	RET

// R8 keeps the positions at which all texts have a dash.
TEXT ·parseUUIDsAVX2(SB), NOSPLIT, $0-65
	MOVQ         output_base+0(FP), DI
	MOVQ         texts_base+24(FP), SI
	MOVQ         texts_len+32(FP), CX
	MOVQ         digitValues+48(FP), AX
	MOVBLZX      marker+56(FP), BX
	LOAD_TABLE
	BROADCAST_BYTE(0x2d, Y4)
	MOVL         $0x0110, DX
	VMOVD        DX, X3
	VPBROADCASTW X3, Y3
	MOVL         $-1, R8

nextText:
	VPCMPEQB     (SI), Y4, Y0
	VPMOVMSKB    Y0, AX
	ANDL         AX, R8
	VMOVQ        (SI), X0
	VPINSRD      $2, 9(SI), X0, X0
	VPINSRD      $3, 14(SI), X0, X0
	VMOVDQU      20(SI), X1
	VPINSRD      $0, 19(SI), X1, X1
	VINSERTI128  $1, X1, Y0, Y0
	TRANSLATE
	VPADDB       Y1, Y1, Y1
	VPMADDUBSW   Y3, Y1, Y1
	VPSRLW       $1, Y1, Y1
	VEXTRACTI128 $1, Y1, X2
	VPACKUSWB    X2, X1, X1
	VMOVDQU      X1, (DI)
	MOVB         BX, 16(DI)
	ADDQ         $17, DI
	ADDQ         $36, SI
	SUBQ         $36, CX
	JG           nextText
	TEST_VALUES
	SETEQ        AX
	NOTL         R8
	TESTL        $(1<<8|1<<13|1<<18|1<<23), R8
	SETEQ        BX
	ANDB         BX, AX
	MOVB         AX, isValid+64(FP)
	VZEROUPPER
	RET

// FIND_BYTES sets result to the set of the 32 bytes at offset from SI that equal those of Y1, Y2 or Y3.
#define FIND_BYTES(offset, result) \
	VPCMPEQB  offset(SI), Y1, Y0; \
	VPCMPEQB  offset(SI), Y2, Y4; \
	VPCMPEQB  offset(SI), Y3, Y5; \
	VPOR      Y4, Y0, Y0; \
	VPOR      Y5, Y0, Y0; \
	VPMOVMSKB Y0, result

TEXT ·findBytesAVX2(SB), NOSPLIT, $0-24
	MOVQ         window+0(FP), SI
	MOVBLZX      first+8(FP), AX
	MOVBLZX      second+9(FP), BX
	MOVBLZX      third+10(FP), CX
	VMOVD        AX, X1
	VMOVD        BX, X2
	VMOVD        CX, X3
	VPBROADCASTB X1, Y1
	VPBROADCASTB X2, Y2
	VPBROADCASTB X3, Y3
	FIND_BYTES(0, AX)
	FIND_BYTES(32, BX)
	SHLQ         $32, BX
	ORQ          BX, AX
	MOVQ         AX, offsetSet+16(FP)
	VZEROUPPER
	RET
