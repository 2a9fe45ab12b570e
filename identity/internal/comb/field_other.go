//go:build !amd64 || purego

package comb

// Available says whether this processor and its system have the instructions.
var Available = false

const unavailable = "comb: this build has no vector instructions"

func mul(_, _, _ *vector) { panic(unavailable) }

func addAndSubtract(_, _, _, _ *vector) { panic(unavailable) }
