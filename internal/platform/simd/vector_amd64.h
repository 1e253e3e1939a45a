// SET_BYTE_MASK sets mask to the first count bytes, at most 255. It clobbers AX.
#define SET_BYTE_MASK(count, mask) \
	MOVQ  $-1, AX; \
	BZHIQ count, AX, AX; \
	KMOVQ AX, mask
