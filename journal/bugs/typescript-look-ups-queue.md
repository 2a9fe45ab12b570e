# TypeScript's name look-ups queued behind each other

**Found by** a tester of 2ec11019. It is what [the fix for a dead name server](slow-name-server.md) had left.

**How it showed.** With the first of two name servers down, `history` was refused as `unavailable`, and a program that followed one ledger could not reach another in 30 s.

**Cause.** Node makes two of the system's look-ups at a time, and each took 5 s. `history` and `describe` also counted that against the validators.

**Fix.** If the first look-up of a name takes over 100 ms, the SDK also asks the name servers directly, which has no queue. That answer stands in until the system's comes.
`history` and `describe` start their timers once the names are known.

**Cost.** A slow name is asked for twice. One that only a hosts file or a search domain resolves still waits for its turn.

**Test.** `names.test.ts`, and the script of this name in `tools/faults`.
