#include "go_asm.h"
#include "textflag.h"

// A loop handles a positive number of groups. DI is the packed group, with its later pairs at R8, R9 and
// R10, and SI its values. Y2 is the base, and Y3 and Y4 are the shifts.
#define LOAD_LAYOUT \
	MOVQ    packingLayout_width(BX), DX; \
	MOVQ    (packingLayout_pairStarts+8)(BX), R8; \
	MOVQ    (packingLayout_pairStarts+16)(BX), R9; \
	MOVQ    (packingLayout_pairStarts+24)(BX), R10; \
	VMOVDQU packingLayout_shifts(BX), Y3; \
	VMOVDQU (packingLayout_shifts+32)(BX), Y4

#define LOAD_OFFSETS VMOVDQU (SI), Y0; VMOVDQU 32(SI), Y1; VPSUBQ Y2, Y0, Y0; VPSUBQ Y2, Y1, Y1
#define NEXT_GROUP ADDQ DX, DI; ADDQ $64, SI; SUBQ $8, CX; JG nextGroup; VZEROUPPER

TEXT ·packNarrowAVX2(SB), NOSPLIT, $0-64
	MOVQ         packed_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VPBROADCASTQ base+48(FP), Y2
	MOVQ         layout+56(FP), BX
	LOAD_LAYOUT

nextGroup:
	LOAD_OFFSETS
	VPSLLVQ      packingLayout_bitOffsets(BX), Y0, Y0
	VPSLLVQ      (packingLayout_bitOffsets+32)(BX), Y1, Y1
	VPOR         Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPOR         X1, X0, X0
	VPSHUFD      $0x4e, X0, X1
	VPOR         X1, X0, X0
	VMOVQ        X0, (DI)
	NEXT_GROUP
	RET

// Each word gets the bits of the previous value that share its first byte, so that later stores may overwrite earlier ones.
TEXT ·packWideAVX2(SB), NOSPLIT, $0-64
	MOVQ         packed_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VPBROADCASTQ base+48(FP), Y2
	MOVQ         layout+56(FP), BX
	LOAD_LAYOUT
	VMOVDQU      packingLayout_carryShifts(BX), Y5
	VMOVDQU      (packingLayout_carryShifts+32)(BX), Y6
	VMOVDQU      packingLayout_storeIndexes(BX), Y7
	VMOVDQU      (packingLayout_storeIndexes+32)(BX), Y8

nextGroup:
	LOAD_OFFSETS
	VPERMQ       $0x93, Y0, Y9
	VMOVDQU      24(SI), Y10
	VPSUBQ       Y2, Y10, Y10
	VPSRLVQ      Y5, Y9, Y9
	VPSRLVQ      Y6, Y10, Y10
	VPSLLVQ      Y3, Y0, Y0
	VPSLLVQ      Y4, Y1, Y1
	VPOR         Y9, Y0, Y0
	VPOR         Y10, Y1, Y1
	VPSHUFB      Y7, Y0, Y0
	VPSHUFB      Y8, Y1, Y1
	VMOVDQU      X0, (DI)
	VEXTRACTI128 $1, Y0, (DI)(R8*1)
	VMOVDQU      X1, (DI)(R9*1)
	VEXTRACTI128 $1, Y1, (DI)(R10*1)
	NEXT_GROUP
	RET

TEXT ·unpackAVX2(SB), NOSPLIT, $0-64
	MOVQ         packed_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VPBROADCASTQ base+48(FP), Y2
	MOVQ         layout+56(FP), BX
	LOAD_LAYOUT
	VPBROADCASTQ packingLayout_valueMask(BX), Y5
	VMOVDQU      packingLayout_loadIndexes(BX), Y7
	VMOVDQU      (packingLayout_loadIndexes+32)(BX), Y8

nextGroup:
	VMOVDQU     (DI), X0
	VINSERTI128 $1, (DI)(R8*1), Y0, Y0
	VMOVDQU     (DI)(R9*1), X1
	VINSERTI128 $1, (DI)(R10*1), Y1, Y1
	VPSHUFB     Y7, Y0, Y0
	VPSHUFB     Y8, Y1, Y1
	VPSRLVQ     Y3, Y0, Y0
	VPSRLVQ     Y4, Y1, Y1
	VPAND       Y5, Y0, Y0
	VPAND       Y5, Y1, Y1
	VPADDQ      Y2, Y0, Y0
	VPADDQ      Y2, Y1, Y1
	VMOVDQU     Y0, (SI)
	VMOVDQU     Y1, 32(SI)
	NEXT_GROUP
	RET
