# Bounding Starlark

## The problem

A deployed contract runs inside every validator's executor, on arguments that a client chooses. It must stop at the
same point on all of them, before it takes much time or memory. The design study found that the interpreter's step
limit does not do that: `[0]*1000000000` ends the process and `x*=x` hangs it.

## Options

| option | verdict |
| --- | --- |
| a timer and a memory limit, in a child process | not built: validators would disagree on which calls fail |
| the library's step counter, plus a cap on operands | not enough; see below |
| an interpreter of our own | not built: all of the language's semantics would be ours to get right |
| rewrite the syntax tree so that everything pays first | chosen |

Capping the size of operands was the first idea. Reading the library turned up inputs that it misses, and each is now
among those in `TestBombsAreDefused`:

- Thirty steps of `x = (x, x, x, x)` make a small value that takes for ever to print, compare, hash or freeze. So a value
  is weighed with its shared parts counted each time, and the weighing stops when the budget does.
- Ints hash by their low 32 bits, so `d[i << 32]` fills one chain. Look-ups are charged by the size of the dict.
- A closure that captures itself sends `Freeze` into endless recursion, which Go cannot recover from.
- `add = [].append` at the top level keeps state between calls, unless the wrapped method freezes its receiver.
- `sorted` compares what its key function returns, which no check of its arguments sees.

The meter counts nothing of the library's, because its step counter counts calls and backward jumps, which is an
internal choice. A test pins the charge of one program.

A second reading, of the library's builtins and operators against their prices, found three more:

- `"a b".rsplit(None, n)` makes room for n parts: 1 GB for n = 2^26, in a dozen steps. The count is now cut to the length.
- `fail(0, 0, …, sep = s)` copies the separator between its arguments: 1.4 GB within the budget. It now pays for that.
- `x in range(…)` is false for any x beyond 32 bits, such as a time in milliseconds, and a range whose length overflows is
  empty. Both are now errors.

Three of the bombs never reached what they were named for, since `',' * 1000000` is over the budget by itself. They now
build their strings in two steps.

## Numbers

The slowest input found is a loop of colliding keys. Charging a step for 16 entries let it run for 0.8 s on a busy
machine, so the charge is now a step for 8. That makes a dict of about 2,000 entries the most that one call can build.

`FuzzGuard` checks that any source allocates at most 256 bytes for each step of the budget, and that what the guard lets
finish has the value that the plain interpreter gives. Within seconds it found that the parser takes a NUL byte for the
end of the file, so that approvers could have read code that never ran. That is now refused. Another
3.6 million inputs found nothing.

Starlark runs on the typed Go API rather than on the raw host, so strict arguments, rules and scans are written once. [contract-speed.md](contract-speed.md)
has what that cost, and how the rewritten tree is now run.

## Still open

The budget is for one run. A method runs again after each wait, and a tree may have 256 segments on a ledger, so a contract
that five operators have approved can make one call cost thousands of budgets. Nothing bounds the steps of a block.

Error texts and Unicode tables come from the library and from Go, and reach certified outcomes. Validators that differ in
either could disagree on a reason or on a rare character, and those in the minority would stop. Upgrading the library is
therefore a protocol change.
