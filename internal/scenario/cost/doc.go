// Package cost searches for the inputs that cost a validator most for what they are charged. It has only tests.
//
// A block is final before it runs, so work that the meter does not see stalls every member. Go's own fuzzer looks for new
// branches, and such work takes no new branch: it takes the same one very often. So this search breeds inputs by their cost
// instead. An input is a list of genes, each of which stands for one thing and how often it is repeated.
//
// Cost is the thread's CPU time or the bytes allocated, whichever is the larger multiple of what the standard mix takes
// for the same charge. The handlers of Simplex and of the block path are charged in time, by their peers' budgets, so their CPU
// time is set against that. `make soak` runs each search for ten minutes, and fails on anything over twenty times.
// Without -for, a few inputs of each kind are tried and only their allocations are judged.
package cost
