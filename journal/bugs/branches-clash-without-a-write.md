# Branches were said to clash that did not

**Found by** a tester of e06120f6.

**How it showed.** A sweep whose call came back to delete a loan failed once the book had over 100. Two branches that each opened a balance which their caller had opened failed too.

**Cause.** The order within a tree was judged by locks. Each page of a scan counted as a read of the whole prefix, and every `Open` or `GetForUpdate` as a write.

**Fix.** From format 6 it is judged by use. A page reads only the keys after its start, a read for update is a read, and an `Open` that finds the balance need only follow its opening.

**Cost.** A scan keeps the key after which it began.

**Test.** `TestBranchesClashOnlyIfOneWritesWhatTheOtherTouches`.
