# One pause of the storage stopped the shipper's lists

**Found by** a tester of fec6c6f7.

**How it showed.** After a pause of 25 s the bucket was emptied. Nothing warned, and a clean stop said that the backup had all its blocks.

**Cause.** The wait for the next list was 50 times what one list had taken, stalls included. A clean stop skipped its list for the same reason.

**Fix.** The quickest of the last three lists counts. A stop that could not list says so.

**Test.** `TestOnlyListsThatAreAlwaysSlowAreMadeLessOften`.

**Cost and limits.** A list that is always slow is made twice more after a start. Three stalled lists in a row still put off the next.
