#include "textflag.h"
#include "vector_amd64.h"

// K2 collects the bytes that are not valid.
TEXT ·translateASCIIAVX512(SB), NOSPLIT, $0-57
	MOVQ      output_base+0(FP), DI
	MOVQ      text_base+24(FP), SI
	MOVQ      text_len+32(FP), CX
	MOVQ      table+48(FP), AX
	VMOVDQU64 (AX), Z2
	VMOVDQU64 64(AX), Z3
	KXNORQ    K1, K1, K1
	KXORQ     K2, K2, K2

nextVector:
	CMPQ CX, $64
	JGE  wholeVector
	SET_BYTE_MASK(CX, K1)

wholeVector:
	VMOVDQU8.Z (SI), K1, Z0
	VPMOVB2M   Z0, K3
	VPERMI2B   Z3, Z2, Z0
	VPTESTNMB  Z0, Z0, K1, K4
	VMOVDQU8   Z0, K1, (DI)
	KORQ       K3, K4, K3
	KORQ       K3, K2, K2
	ADDQ       $64, SI
	ADDQ       $64, DI
	SUBQ       $64, CX
	JG         nextVector
	KORTESTQ   K2, K2
	SETEQ      isValid+56(FP)
	VZEROUPPER
	RET

// K2 holds the positions of the dashes, K3 collects those with another byte, and Y8 keeps the high bits of valid digits.
TEXT ·parseUUIDsAVX512(SB), NOSPLIT, $0-65
	MOVQ         output_base+0(FP), DI
	MOVQ         texts_base+24(FP), SI
	MOVQ         texts_len+32(FP), CX
	MOVQ         digitValues+48(FP), AX
	MOVBLZX      marker+56(FP), BX
	VMOVDQU64    (AX), Z2
	VMOVDQU64    64(AX), Z3
	VMOVDQU64    ·uuidDigitOffsets(SB), Z4
	MOVL         $0x2d, AX
	VPBROADCASTB AX, Z5
	MOVL         $0x0110, AX
	VPBROADCASTW AX, Y6
	MOVL         $36, DX
	SET_BYTE_MASK(DX, K1)
	MOVL         $(1<<8|1<<13|1<<18|1<<23), AX
	KMOVQ        AX, K2
	KXORQ        K3, K3, K3
	VPCMPEQB     Y8, Y8, Y8

nextText:
	VMOVDQU8.Z (SI), K1, Z0
	VPCMPUB    $4, Z5, Z0, K2, K4
	KORQ       K4, K3, K3
	VPERMB     Z0, Z4, Z0
	VPANDN     Y8, Y0, Y8
	VPERMI2B   Z3, Z2, Z0
	VPAND      Y8, Y0, Y8
	VPADDB     Y0, Y0, Y0
	VPMADDUBSW Y6, Y0, Y0
	VPSRLW     $1, Y0, Y0
	VPMOVWB    Y0, (DI)
	MOVB       BX, 16(DI)
	ADDQ       $17, DI
	ADDQ       DX, SI
	SUBQ       DX, CX
	JG         nextText
	VPMOVMSKB  Y8, AX
	NOTL       AX
	KMOVD      K3, BX
	ORL        BX, AX
	SETEQ      isValid+64(FP)
	VZEROUPPER
	RET
