# A hot record that was read before it was written committed nothing

**Found by** a tester of [the fix](hot-record-commits-fall-to-zero.md).

**How it showed.** Deals that `get` and then `put` one record were sent at 15 a second. 19 of the first eight seconds committed, and none of the next eight.
It was the same for a scan with an insert, and for a read of a balance with a credit.

**Cause.** A late waiter gave way only to those who asked for a conflicting lock on the same key. Here all ask for a lock that they could share, and take the conflicting one once they are let in.

**Fix.** Once a lock has changed hands and a waiter is still kept back, all the younger trees that the new hold keeps back count as behind it. Readers behind one slow writer still go on together.

**Cost.** A reader behind several writers can be refused at half of its time. Waiters for other keys beneath a scanned prefix are sought only among the ledger's 64 youngest.

**Tests.** Five cases of `TestARecordThatIsOfferedTenTimesWhatItCanServeKeepsItsRate` fail without the fix. `TestReadersBehindOneSlowWriterAreNotRefused` bounds it.
