//go:build !amd64 || purego

package lanes

// Available says whether this processor and its system have the instructions.
var Available = false

const unavailable = "lanes: this build has no vector instructions"

func dot(_, _, _ *vector, _ int, _, _ *vector, _ int, _ bool) { panic(unavailable) }

func weave(_, _, _ *vector, _ []term, _ int) { panic(unavailable) }

func combine(_ *vector, _ int, _ *vector, _ int, _ *vector) { panic(unavailable) }

func pick(_, _, _ *vector, _ *choice) { panic(unavailable) }
