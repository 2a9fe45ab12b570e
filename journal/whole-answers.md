# A contract gets a whole answer or a failure

**Problem.** At 397c831, six faults had one shape: a limit or an error that nobody was told of. Each had a note in the manual, and some had been patched with a guess.
Format 5 replaces each with a rule. A tree keeps the rules of the format in which it came to a ledger, since its segments are run again from the top and must do the same.
The old rules are in the files that end in `_format4.go`. `TestFormat4GivesContractsWhatItsReleaseDid` pins the headers of every case to those that 397c831's own source gave for the same test.

## Forward

**Rule.** `Forward` returns a zero result and no error, and counts only if the method returns just those and does nothing more.

| option | |
| --- | --- |
| Unwind by a panic, and search the stack for another one, as format 4 does | The method's own results are never seen |
| Return a marker as the error, and send the call only if that comes back | This was the first proposal. But every `if err != nil` after it comes alive. A deferred function that wraps errors would fail each call, and one that undoes a write on error would undo it and commit |
| Let deferred work run before the call is sent | Code after `Forward` that never ran before would run in silence, on a zero result |
| **Return no error, and end the run in the host** | Chosen. A program that committed in format 4 does the same, or fails with a reason |

The host itself stops unwinding, so a handler that is written straight on `Host` is covered too. Starlark still ends the method at `forward`, inside its own machine.

**What it gains.** There is no walk of the stack, and no panic. Each row is the median of five alternating runs on four cores, with its range. The machine had about twice as many runnable
threads as cores, so these show the direction and the rough size, and are no headline figures.

| | unwinding | returning |
| --- | --- | --- |
| `BenchmarkExecuteDeal`, executing one deal of the standard mix, with only `rule.ForwardReturns` switched | 79 µs (69 to 80) | 63 µs (61 to 76) |
| `BenchmarkForward`, a whole call that only forwards, in format 4 and in format 5 | 16.4 µs (14.2 to 18.0) | 10.7 µs (9.6 to 11.3) |

## Scans

**Rule.** A scan misses no record, and shows each as it is when the loop reaches it.

A Starlark scan with no limit reads to the end. A second limit of 1,000 was proposed, but the method's steps and the tree's bytes already bound it, and both fail aloud.
It returns a list, which plainly is of one moment.

A Go scan drops what it has fetched ahead when the method writes there, or gets a call's result. Failing on such a write was the other choice, but a sweep is a reasonable thing to write.
The first proposal dropped it when a call *started*. That would have broken a loop that starts a call for each record, which comes back and deletes it: the next fetch is
not ordered with that write, and fails the tree. So `Start` still fetches a page first. A loop that inserts ahead of itself for ever now fails at the limit of operations.
One cost was found later. A loop fails if it waits for one call while a later one comes back and writes in the prefix: its next fetch is not ordered with that write. Format 4 committed it within a page.

Reading the code for more of the kind found two: the record with the empty key was never shown, and a negative limit gave nothing.

## Put

**Rule.** A type that would lose a field is never written, whatever its value.

The hard part is to tell a struct that declares `MarshalJSON` from one that inherits it from an embedded `time.Time`.

| option | |
| --- | --- |
| Experiment on each value, as format 4 does | A sound type is rejected at whole seconds |
| Refuse every such struct, declared or not | Simple, but it breaks each nullable time, which the manual allowed |
| Experiment once, on made-up values | It runs the author's method on values that it was never meant for, and is still a guess |
| **Ask the runtime whether the method has a source file** | Chosen. It is exact. The compiler keeps a function's first instruction out of inlined code for just this use (Go issue 58300) |

The language does not promise that mark, and validators must agree on it. So the package checks three known types when it starts, and a binary that sees them otherwise does not run.

A later test found the mirror image, [an inherited method for reading](bugs/inherited-reader-drops-fields.md).

The same rule refuses `type Date time.Time`, which was stored as `{}`, and two fields with an equal claim to a name, of which neither was stored. An unexported field beside exported ones is
still left out: every Go programmer expects that. The checks of strings, times and numbers stay with the value, since they are exact.
Merging the JSON writers was not done. Format 4 needs each of them, byte for byte, so none could be deleted.

## Rules for reading

**Rule.** A rule that fails is an error, and not a denial.

- The reader is told the position, and not the cause, which may quote the record. A listing does not name the key.
- A failure on a *missing* record stays a denial. The manual's own example fails on `None`, and an error there would tell anyone which keys exist.
- A listing fails as a whole. A page with a mark on it would be kinder, but every client that did not know the mark would take it for complete.
- The cost is that, while a rule is broken, a member can learn that some record under a prefix breaks it. Any report at all tells that much.

**A wrong turn.** `Guard`'s methods first gained an error result. A program that had the old methods still compiled, was no longer a `Guard`, and fell back to a laxer `MayRead`.
A test of hidden keys caught it. `Guard` is now unchanged, and `Judge` is beside it.

## Old keys

**Rule.** The ledger looks for keys from unescaped ids only under the prefixes that governance has named.

[No ledger can tell](bugs/old-key-check-reveals-hidden-keys.md) such a key from one that looks like it, so somebody who knows the contract must say.

| option | |
| --- | --- |
| Drop the check at the switch | A new version that forgets `RawID` pays an old invoice again |
| Rewrite the named prefixes once | It needs the same statement. It is also unbounded work over keys that trees may hold, and misses ids inside records and on other ledgers |
| Mark each key that is made after the escape | It doubles the contract's keys for good, and older ones still show |
| **Name the prefixes** | Chosen. One proposal for each old contract, and no version is activated without it |

Until that proposal, the contract keeps format 4's check, since paying twice is worse than what the check reveals. A ledger that is founded on an export must be told again.

## What else was read

Every other limit of the host already fails the tree: operations, bytes, calls, depth, values, keys, parties and results. The words of `Reject` were cut at their limit with no sign,
and now end in `...`. The details of a cause, such as a panic's words, are still cut without one; the call has failed either way. `Peek`, and `Put` keeping only the fields of its own version, do what their names and the manual say, and were left.
