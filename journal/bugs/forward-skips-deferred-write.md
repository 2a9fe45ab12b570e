# A tree committed without what its method had deferred past `Forward`

**Found by** a model that tested the ledger's rules. Fixing it showed the two cases with a panic.

**How it showed.** A Go method deferred a `Put`, an event, a rejection or a panic, and ended with `Forward`. The tree committed without it. A method that
deferred `Forward` itself and then panicked committed the writes that it had made so far.

**Cause.** The host ends a run by a panic, and ignores whatever the contract does afterwards. That is right after a wait, since the method runs again, and after a
failure, since the tree aborts. After `Forward` neither happens. And in Go a new panic replaces the one that is under way.

**Fix.** In format 4, an operation or a rejection after `Forward` fails the tree with the cause `after_forward`, and a panic fails it as any panic does. `Wait` still
returns, since every call has answered by then. `Forward` looks at the stack, and fails the tree if a panic is under way. Starlark can neither defer nor catch.

**Tests.** `unwind_test.go` in `internal/ledger`, which also holds format 3 to its old results, `deferred_test.go` in `contract`, and
`tools/faults/forward-skips-deferred-write.sh`.
The test of conventions forbade package `runtime` in the ledger. It now allows `runtime.Callers` in `unwind.go` and nothing else, since Go has no other way to see a panic without ending it.

**Cost.** About a microsecond for each `Forward`. A method that recovers from `Forward` and returns an error now fails; the manual has always forbidden recovering.

**What that left.** An error that was only in the method's results was lost, whether a deferred function set it after `Forward` or the method returned it before a deferred
`Forward`. In format 5, `Forward` [returns](../whole-answers.md#forward), so the ledger sees how the method ends, and does not look at the stack.
