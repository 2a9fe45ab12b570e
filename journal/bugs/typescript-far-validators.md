# TypeScript could not reach a far validator with two addresses, and read slowly from any far one

**Found** by a tester of 356aa418, with `typescript-gives-up-far-address.sh` and `typescript-window-caps-far-reader.sh`.

**Cause.** Node closes each attempt to connect but the last after 250 ms, and its HTTP/2 windows are 64 KiB.

**Fix.** The SDK's attempts overlap, as Go's do, and its windows are 4 MiB.

**Cost.** Each connection may hold up to 4 MiB that the program has not read.

**Tests.** `dial.test.ts`. The window is shown only by its script, since its effect is a time.
