// Package seven has the numbers of a ledger of the default size, for tests that are scripted for one.
package seven

import "harbourline.example/calltree/wire"

// How many validators it has, how many of them may lie, and how many certify.
const (
	Seats  = 7
	Faulty = 2
	Quorum = 5
)

// Set returns a set of that size whose validators are blank.
func Set() *wire.ValidatorSet { return &wire.ValidatorSet{Validators: make([]*wire.Validator, Seats)} }
