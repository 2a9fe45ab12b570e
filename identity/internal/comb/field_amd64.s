//go:build !purego

#include "textflag.h"

#define FACTOR Z25
#define MASK Z26
#define NINETEEN Z27

#define CONSTANT(value, register) MOVQ $value, AX; VPBROADCASTQ AX, register
#define CONSTANTS CONSTANT(0x7ffffffffffff, MASK); CONSTANT(19, NINETEEN)
#define LOAD(from, t0, t1, t2, t3, t4) \
	VMOVDQU64 (from), t0; VMOVDQU64 64(from), t1; VMOVDQU64 128(from), t2; VMOVDQU64 192(from), t3; VMOVDQU64 256(from), t4
#define ZERO(t0, t1, t2, t3, t4) \
	VPXORQ t0, t0, t0; VPXORQ t1, t1, t1; VPXORQ t2, t2, t2; VPXORQ t3, t3, t3; VPXORQ t4, t4, t4

// FINISH moves each limb's carry into the next, all at once, and stores the result. What leaves the top is worth 19 at the
// bottom. It overwrites Z20 to Z24.
#define SPLIT(t, carry) VPSRLQ $51, t, carry; VPANDQ MASK, t, t
#define FINISH(to, t0, t1, t2, t3, t4) \
	SPLIT(t4, Z24); SPLIT(t0, Z20); SPLIT(t1, Z21); SPLIT(t2, Z22); SPLIT(t3, Z23); \
	VPMADD52LUQ NINETEEN, Z24, t0; VPADDQ Z20, t1, t1; VPADDQ Z21, t2, t2; VPADDQ Z22, t3, t3; VPADDQ Z23, t4, t4; \
	VMOVDQU64 t0, (to); VMOVDQU64 t1, 64(to); VMOVDQU64 t2, 128(to); VMOVDQU64 t3, 192(to); VMOVDQU64 t4, 256(to)

// ROW multiplies Z20 to Z24 by a limb at DI, and adds the low and the high halves of the products to separate registers.
#define HALVES(x, low, high) VPMADD52LUQ x, FACTOR, low; VPMADD52HUQ x, FACTOR, high
#define ROW(i, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	VMOVDQU64 (64*i)(DI), FACTOR; \
	HALVES(Z20, l0, h0); HALVES(Z21, l1, h1); HALVES(Z22, l2, h2); HALVES(Z23, l3, h3); HALVES(Z24, l4, h4)

// A high half begins at bit 52, and so counts twice in the next limb. A limb past the fifth is worth 19 in the one five below.
#define JOIN(low, high) VPADDQ high, high, high; VPADDQ high, low, low
#define FOLD(t, above) VPMULLQ NINETEEN, above, above; VPADDQ above, t, t

// func mul(z, x, y *vector)
TEXT ·mul(SB), NOSPLIT, $0-24
	MOVQ z+0(FP), DX
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI
	CONSTANTS
	LOAD(SI, Z20, Z21, Z22, Z23, Z24)
	ZERO(Z0, Z1, Z2, Z3, Z4)
	ZERO(Z5, Z6, Z7, Z8, Z9)
	ZERO(Z10, Z11, Z12, Z13, Z14)
	ZERO(Z15, Z16, Z17, Z18, Z19)
	ROW(0, Z0, Z1, Z2, Z3, Z4, Z11, Z12, Z13, Z14, Z15)
	ROW(1, Z1, Z2, Z3, Z4, Z5, Z12, Z13, Z14, Z15, Z16)
	ROW(2, Z2, Z3, Z4, Z5, Z6, Z13, Z14, Z15, Z16, Z17)
	ROW(3, Z3, Z4, Z5, Z6, Z7, Z14, Z15, Z16, Z17, Z18)
	ROW(4, Z4, Z5, Z6, Z7, Z8, Z15, Z16, Z17, Z18, Z19)
	JOIN(Z1, Z11); JOIN(Z2, Z12); JOIN(Z3, Z13); JOIN(Z4, Z14); JOIN(Z5, Z15)
	JOIN(Z6, Z16); JOIN(Z7, Z17); JOIN(Z8, Z18); JOIN(Z9, Z19)
	FOLD(Z0, Z5); FOLD(Z1, Z6); FOLD(Z2, Z7); FOLD(Z3, Z8); FOLD(Z4, Z9)
	FINISH(DX, Z0, Z1, Z2, Z3, Z4)
	VZEROUPPER
	RET

// BOTH adds a limb of 2p to the difference, which keeps that positive.
#define BOTH(i, twice, x, difference) VPADDQ twice, x, difference; VPSUBQ (64*i)(DI), difference, difference; VPADDQ (64*i)(DI), x, x

// func addAndSubtract(sum, difference, x, y *vector)
TEXT ·addAndSubtract(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DX
	MOVQ difference+8(FP), BX
	MOVQ x+16(FP), SI
	MOVQ y+24(FP), DI
	CONSTANTS
	CONSTANT(0xfffffffffffda, Z10)
	CONSTANT(0xffffffffffffe, Z11)
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	BOTH(0, Z10, Z0, Z5); BOTH(1, Z11, Z1, Z6); BOTH(2, Z11, Z2, Z7); BOTH(3, Z11, Z3, Z8); BOTH(4, Z11, Z4, Z9)
	FINISH(DX, Z0, Z1, Z2, Z3, Z4)
	FINISH(BX, Z5, Z6, Z7, Z8, Z9)
	VZEROUPPER
	RET
