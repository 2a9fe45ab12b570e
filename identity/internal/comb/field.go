package comb

import "math/big"

const (
	lanes    = 8
	limbs    = 5
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// element is a number modulo p = 2²⁵⁵ - 19, lowest limb first. Every operation leaves each limb below 2⁵¹ + 2¹⁵, which is
// within the 52 bits that the processor multiplies.
type element [limbs]uint64

// vector has an element in each lane. Its rows are the limbs, and each row fills a register.
type vector [limbs][lanes]uint64

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func elementOf(n *big.Int) (e element) {
	n = new(big.Int).Mod(n, modulus)
	for i := range e {
		e[i] = n.Uint64() & limbMask
		n.Rsh(n, limbBits)
	}
	return e
}

func (v *vector) set(lane int, e *element) {
	v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane] = e[0], e[1], e[2], e[3], e[4]
}

func (v *vector) get(lane int) element {
	return element{v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]}
}

// lower sets the first lanes to those of another vector from some lane on.
func (v *vector) lower(from *vector, lane int) {
	for i := range v {
		copy(v[i][:], from[i][lane:])
	}
}

func (v *vector) fill(e element) {
	for lane := range lanes {
		v.set(lane, &e)
	}
}

// bytes returns the one encoding of an element, lowest byte first.
func (e element) bytes() (encoded [32]byte) {
	// The element is at least p just when adding 19 carries out of the top. Adding it and dropping that carry subtracts p.
	carry := uint64(19)
	for _, limb := range e {
		carry = (limb + carry) >> limbBits
	}
	carry *= 19
	for i := range e {
		e[i], carry = (e[i]+carry)&limbMask, (e[i]+carry)>>limbBits
	}
	for i := range encoded {
		limb, shift := 8*i/limbBits, 8*i%limbBits
		encoded[i] = byte(e[limb] >> shift)
		if limb+1 < limbs {
			encoded[i] |= byte(e[limb+1] << (limbBits - shift))
		}
	}
	return encoded
}

// invert sets z to x to the power p - 2, whose bits are 250 ones and then 01011. The spare vector is overwritten.
func invert(z, x, spare *vector) {
	*z = *x
	for ones, bit := 1, 6; bit >= 0; bit-- {
		*spare = *z
		for range ones {
			mul(z, z, z)
		}
		mul(z, z, spare)
		ones = 250 >> bit
		if ones%2 == 1 {
			mul(z, z, z)
			mul(z, z, x)
		}
	}
	for bit := 4; bit >= 0; bit-- {
		mul(z, z, z)
		if 0b01011>>bit&1 == 1 {
			mul(z, z, x)
		}
	}
}
