# A statement closed at the present, before the time that it was asked for

**Found by** a tester of 356aa418.

**How it showed.** A statement up to a time that the ledger had not reached closed at the present, and the next one opened at that time. A payment between the two was in
neither. A job at midnight was enough, on a ledger whose clocks were 1.9 s behind.

**Cause.** Both SDKs turned such a time into the present. [The first fix](statement-closes-before-its-date.md) compared it with the machine's own clock, and only in the command.

**Fix.** Both SDKs, and so the command and the gateway, go by the ledger's certified time, for both ends. They wait for a time that is at most 10 s ahead, and refuse a later one.

**Cost.** A program that gave a far time to mean "now" must leave the end out. One that gives its own present time may wait a moment.

**Tests.** `TestAStatementWaitsForANearTimeAndRefusesOneThatIsFurtherAhead`, and `sdk/typescript/test/setbacks.test.ts`.
