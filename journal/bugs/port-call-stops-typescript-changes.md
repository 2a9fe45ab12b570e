# Arguments with a name twice passed a port, and stopped TypeScript's readers

**Found** by a tester of 356aa418, with `port-call-stops-typescript-changes.sh`. A call that gave its amount twice committed, and `client.changes` then threw at that block on every run.

**Cause.** A port checked only that its arguments were well formed. The SDK's parser refused repeated names, and overflowed its stack on deep arrays.
Reading it showed two more faults. It rounded a long fraction, such as a database's `numeric`, and took the name `__proto__` for a prototype. Integers were exact.

**Fix.** From format 8 a port rejects such arguments and results. The SDK reads whatever has been committed, with the last of two values, but does not show a signer such a draft's arguments.
A fraction that a number cannot hold comes as its digits.

**Cost.** A program that got such a fraction rounded now gets a string.

**Tests.** `TestAPortTakesNoArgumentsOnWhichReadersCouldDiffer` and `json.test.ts`.
