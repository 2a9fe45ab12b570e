package lanes

import (
	"slices"
	"unsafe"
)

// term is a product for weave. Each lane of a factor comes from one of two vectors, whose offsets are in bytes.
type term struct{ x, y factor }

type factor struct {
	lanes   choice
	offsets [2]uint16
}

// value names one lane of one of several vectors that lie in a row.
type value struct{ vector, lane int }

// product is what one lane of a term multiplies.
type product struct{ x, y value }

// formula gives each coefficient of an element's real or imaginary part as a sum of products. The first few are negative.
type formula struct {
	terms    []term
	negative int
}

// newFormula needs as many products for each coefficient.
func newFormula(negative int, products func(k int) []product) formula {
	terms := make([]term, len(products(0)))
	for t := range terms {
		var xs, ys [degree]value
		for k := range degree {
			xs[k], ys[k] = products(k)[t].x, products(k)[t].y
		}
		terms[t] = term{newFactor(xs), newFactor(ys)}
	}
	return formula{terms, negative}
}

func newFactor(values [degree]value) (f factor) {
	var vectors []int
	for k, v := range values {
		if !slices.Contains(vectors, v.vector) {
			f.offsets[len(vectors)] = uint16(v.vector * int(unsafe.Sizeof(vector{}))) // A third one is out of range.
			vectors = append(vectors, v.vector)
		}
		f.lanes[k] = byte(slices.Index(vectors, v.vector)*Count + v.lane)
	}
	return f
}
