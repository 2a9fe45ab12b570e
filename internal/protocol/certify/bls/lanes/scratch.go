package lanes

import (
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// scratch has all the vectors that a calculation needs. It is kept on the heap, where they do not straddle cache lines as they
// would on a stack.
type scratch struct {
	accumulator
	base                    element
	three, third, conjugate vector

	ladder ladder

	power     vector
	oddPowers [1 << (window - 1)]vector
}

var scratches = sync.Pool{New: func() any {
	s := new(scratch)
	zero, one, two, three := fp.Element{}, fp.One(), fp.NewElement(2), fp.NewElement(3)
	var minusOne, minusTwo, third, otherRoot fp.Element
	minusOne.Neg(&one)
	minusTwo.Neg(&two)
	third.Inverse(&three)
	otherRoot.Square(&CubeRoot)
	s.twos.load(minusTwo, two, minusTwo, two, minusTwo, two)
	s.conjugate.load(one, minusOne, one, minusOne, one, minusOne)
	s.three.load(three, three, three, three, three, three)
	s.third.load(third, third, third, third, third, third)
	s.ladder.digitsX.load(zero, one, CubeRoot, otherRoot)
	s.ladder.digitsZ.load(zero, one, one, one)
	return s
}}
