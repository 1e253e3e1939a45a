// A loop over CX words handles 8 at a time. K1 holds the lanes that exist. It clobbers AX.
#define BEGIN_WORDS \
	KXNORB K1, K1, K1; \
	MOVL   $0xff, AX; \
nextWords: \
	CMPQ   CX, $8; \
	JGE    wholeVector; \
	BZHIL  CX, AX, AX; \
	KMOVB  AX, K1; \
wholeVector:

#define END_WORDS \
	SUBQ $8, CX; \
	JG   nextWords

// SET_BYTE_MASK sets mask to the first count bytes, at most 255. It clobbers AX.
#define SET_BYTE_MASK(count, mask) \
	MOVQ  $-1, AX; \
	BZHIQ count, AX, AX; \
	KMOVQ AX, mask
