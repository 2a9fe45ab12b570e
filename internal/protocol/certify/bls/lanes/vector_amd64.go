//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

// Available says whether this processor and its system have the instructions.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// dot sets z to the sum of m products a[i]·b[i], plus or minus the sum of n products c[i]·d[i]. The result is below 3p.
// Here and below, z may be one of the inputs.
//
//go:noescape
func dot(z, a, b *vector, m int, c, d *vector, n int, minus bool)

// weave is dot with factors that are picked as they are loaded, from the vectors that begin at xs and at ys. There is at least
// one term, and the first few are negative.
//
//go:noescape
func weave(z, xs, ys *vector, terms []term, negative int)

// combine sets z to a·x + b·y + 128p, which must be positive. Both a and b are below 100 in size.
//
//go:noescape
func combine(z *vector, a int, x *vector, b int, y *vector)

// pick fills z with lanes of x and y.
//
//go:noescape
func pick(z, x, y *vector, from *choice)
