//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Z0 to Z15 are the sixteen limbs of a product, which are signed and have twelve bits to spare for carries. A result ends in
// the upper eight. Z16 to Z23 hold one factor, or the modulus.
#define FACTOR Z24
#define CARRY Z25
#define MASK Z26
#define INVERSE Z27

#define LOWER(DO) DO(Z0); DO(Z1); DO(Z2); DO(Z3); DO(Z4); DO(Z5); DO(Z6); DO(Z7)
#define UPPER(DO) DO(Z8); DO(Z9); DO(Z10); DO(Z11); DO(Z12); DO(Z13); DO(Z14); DO(Z15)

// LIMBS gives each limb's number, its register in a result, and its register in a factor.
#define LIMBS(DO) \
	DO(0, Z8, Z16); DO(1, Z9, Z17); DO(2, Z10, Z18); DO(3, Z11, Z19); \
	DO(4, Z12, Z20); DO(5, Z13, Z21); DO(6, Z14, Z22); DO(7, Z15, Z23)

// ROWS gives each row of a long multiplication its number, and the nine limbs that it adds to.
#define ROWS(DO) \
	DO(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8); \
	DO(1, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9); \
	DO(2, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10); \
	DO(3, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11); \
	DO(4, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12); \
	DO(5, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13); \
	DO(6, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14); \
	DO(7, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)

// ROW adds FACTOR times Z16 to Z23, all but the low half of the first product.
#define ROW(t1, t2, t3, t4, t5, t6, t7, t8) \
	VPMADD52LUQ Z17, FACTOR, t1; VPMADD52LUQ Z18, FACTOR, t2; VPMADD52LUQ Z19, FACTOR, t3; VPMADD52LUQ Z20, FACTOR, t4; \
	VPMADD52LUQ Z21, FACTOR, t5; VPMADD52LUQ Z22, FACTOR, t6; VPMADD52LUQ Z23, FACTOR, t7; \
	VPMADD52HUQ Z16, FACTOR, t1; VPMADD52HUQ Z17, FACTOR, t2; VPMADD52HUQ Z18, FACTOR, t3; VPMADD52HUQ Z19, FACTOR, t4; \
	VPMADD52HUQ Z20, FACTOR, t5; VPMADD52HUQ Z21, FACTOR, t6; VPMADD52HUQ Z22, FACTOR, t7; VPMADD52HUQ Z23, FACTOR, t8

#define MULTIPLY(i, t0, t1, t2, t3, t4, t5, t6, t7, t8) \
	VMOVDQU64   (64*i)(DI), FACTOR; \
	VPMADD52LUQ Z16, FACTOR, t0; \
	ROW(t1, t2, t3, t4, t5, t6, t7, t8)

// REDUCE is a step of Montgomery's reduction. The multiple of the modulus that it adds would round t0 up to a multiple of
// 2⁵², so the carry is known without waiting for that product.
#define REDUCE(i, t0, t1, t2, t3, t4, t5, t6, t7, t8) \
	ZERO(FACTOR); \
	VPMADD52LUQ INVERSE, t0, FACTOR; \
	VPADDQ      MASK, t0, CARRY; \
	VPSRAQ      $52, CARRY, CARRY; \
	VPADDQ      CARRY, t1, t1; \
	ROW(t1, t2, t3, t4, t5, t6, t7, t8)

#define ZERO(t) VPXORQ t, t, t
#define NEGATE(t) VPSUBQ t, CARRY, t
#define LOAD_FACTOR(i, t, f) VMOVDQU64 (64*i)(SI), f
#define LOAD_MODULUS(i, t, f) VPBROADCASTQ ·modulus+(8*i)(SB), f; VPADDQ f, t, t
#define LOAD_MASK MOVQ $0xfffffffffffff, AX; VPBROADCASTQ AX, MASK

// PRODUCTS adds the products of CX vectors at SI and as many at DI.
#define PRODUCTS(again, test) \
	JMP  test; \
again: \
	LIMBS(LOAD_FACTOR); \
	ROWS(MULTIPLY); \
	ADDQ $512, SI; \
	ADDQ $512, DI; \
test: \
	DECQ CX; \
	JGE  again

// FINISH carries each limb of a result into the next, and stores it at DX. The top limb has nothing to carry.
#define STORE(i, t, f) VPADDQ CARRY, t, t; VPSRAQ $52, t, CARRY; VPANDQ MASK, t, t; VMOVDQU64 t, (64*i)(DX)
#define FINISH ZERO(CARRY); LIMBS(STORE); VZEROUPPER

// REDUCE_ALL also adds the modulus to the result, which might otherwise be a little below zero.
#define REDUCE_ALL \
	LIMBS(LOAD_MODULUS); \
	LOAD_MASK; \
	VPBROADCASTQ ·negatedInverse(SB), INVERSE; \
	ROWS(REDUCE); \
	FINISH

// func dot(z, a, b *vector, m int, c, d *vector, n int, minus bool)
TEXT ·dot(SB), NOSPLIT, $0-57
	LOWER(ZERO)
	UPPER(ZERO)
	MOVQ c+32(FP), SI
	MOVQ d+40(FP), DI
	MOVQ n+48(FP), CX
	PRODUCTS(second, secondTest)
	CMPB minus+56(FP), $0
	JEQ  positive
	ZERO(CARRY)
	LOWER(NEGATE)
	UPPER(NEGATE)

positive:
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DI
	MOVQ m+24(FP), CX
	PRODUCTS(first, firstTest)

	MOVQ z+0(FP), DX
	REDUCE_ALL
	RET

#define FROM_X Z28
#define FROM_Y Z29
#define CHOOSE_FACTOR(i, t, f) VMOVDQU64 (64*i)(R10)(SI*1), f; VPERMT2Q (64*i)(R10)(R8*1), FROM_X, f

#define MULTIPLY_CHOSEN(i, t0, t1, t2, t3, t4, t5, t6, t7, t8) \
	VMOVDQU64   (64*i)(R11)(DI*1), FACTOR; \
	VPERMT2Q    (64*i)(R11)(R9*1), FROM_Y, FACTOR; \
	VPMADD52LUQ Z16, FACTOR, t0; \
	ROW(t1, t2, t3, t4, t5, t6, t7, t8)

// func weave(z, xs, ys *vector, terms []term, negative int)
TEXT ·weave(SB), NOSPLIT, $0-56
	LOWER(ZERO)
	UPPER(ZERO)
	MOVQ xs+8(FP), R10
	MOVQ ys+16(FP), R11
	MOVQ terms_base+24(FP), BX
	MOVQ terms_len+32(FP), CX
	MOVQ negative+48(FP), DX

next:
	VPMOVZXBQ (term_x+factor_lanes)(BX), FROM_X
	VPMOVZXBQ (term_y+factor_lanes)(BX), FROM_Y
	MOVWQZX   (term_x+factor_offsets)(BX), SI
	MOVWQZX   (term_x+factor_offsets+2)(BX), R8
	MOVWQZX   (term_y+factor_offsets)(BX), DI
	MOVWQZX   (term_y+factor_offsets+2)(BX), R9
	LIMBS(CHOOSE_FACTOR)
	ROWS(MULTIPLY_CHOSEN)
	DECQ      DX
	JNE       signed
	ZERO(CARRY)
	LOWER(NEGATE)
	UPPER(NEGATE)

signed:
	ADDQ $term__size, BX
	DECQ CX
	JNE  next
	MOVQ z+0(FP), DX
	REDUCE_ALL
	RET

#define COMBINE(i, t, f) VPMULLQ (64*i)(SI), Z0, t; VPMULLQ (64*i)(DI), Z1, f; VPADDQ.BCST ·slack+(8*i)(SB), t, t; VPADDQ f, t, t

// func combine(z *vector, a int, x *vector, b int, y *vector)
TEXT ·combine(SB), NOSPLIT, $0-40
	MOVQ         z+0(FP), DX
	MOVQ         a+8(FP), AX
	MOVQ         x+16(FP), SI
	MOVQ         b+24(FP), BX
	MOVQ         y+32(FP), DI
	VPBROADCASTQ AX, Z0
	VPBROADCASTQ BX, Z1
	LOAD_MASK
	LIMBS(COMBINE)
	FINISH
	RET

#define PICK(i, t, f) VMOVDQU64 (64*i)(SI), f; VPERMT2Q (64*i)(DI), FACTOR, f; VMOVDQU64 f, (64*i)(DX)

// func pick(z, x, y *vector, from *choice)
TEXT ·pick(SB), NOSPLIT, $0-32
	MOVQ      z+0(FP), DX
	MOVQ      x+8(FP), SI
	MOVQ      y+16(FP), DI
	MOVQ      from+24(FP), AX
	VPMOVZXBQ (AX), FACTOR
	LIMBS(PICK)
	VZEROUPPER
	RET
