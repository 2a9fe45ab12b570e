// Package contract is what contracts are written against.
//
// A method is straight-line Go. It reads and writes [Records] and [Balances], calls methods on other ledgers through
// a [Remote], and waits for their results. Everything that it and its calls do commits together or not at all.
//
// Waiting unwinds the method, and the ledger later runs it again from the top with the same answers. Every validator
// runs it too. So a method depends only on its arguments and its [Context]: no clocks, randomness, goroutines, map
// order, floating point or variables that outlive it. It must not recover panics.
package contract
