//go:build !purego

package comb

import "golang.org/x/sys/cpu"

// Available says whether this processor and its system have the instructions.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// mul sets z to x·y. Here and below, a result may be one of the inputs.
//
//go:noescape
func mul(z, x, y *vector)

// addAndSubtract sets sum to x + y, and difference to x - y.
//
//go:noescape
func addAndSubtract(sum, difference, x, y *vector)
