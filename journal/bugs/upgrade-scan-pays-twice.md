# A Go loop that wrote while it scanned paid twice after the upgrade

**Found by** a model that tested the ledger's rules and the upgrade. Our own [fix of a scan's charge](scan-of-one-reads-a-hundred.md) caused it, and was never released.

**How it showed.** A contract collected each standing order under a prefix and filed the next month's there. In format 4 one payer paid twice.

**Cause.** A scan shows each page as it was when it was fetched. The first page had shrunk from 100 records to 2, so short loops began to meet their own writes.

**Fix.** The first page is again 100 records as of one moment, but comes in pieces of 2, 16 and 82. The rest is fetched before the method writes further on in the prefix, or
starts a call, which might. So every scan yields what it did in format 3. Making a whole scan one snapshot was dropped, since that would change what longer loops do today.
The manual now says what a loop sees.

**Test.** `TestALoopDoesNotMeetWhatItChangesInItsOwnPage` in `contracttest`.

**Cost.** One small allocation for each run of a method. A loop that writes ahead or calls pays for 100 records, as in format 3; `ScanUpTo` does not.
