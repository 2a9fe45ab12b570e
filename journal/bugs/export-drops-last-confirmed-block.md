# An export from three honest survivors lacked confirmed calls

**Found by** a tester of 356aa418.

**How it showed.** Seven validators, 40 ms apart, crashed under load. `recover --export` from three survivors lacked up to 64 confirmed calls that a cut from
the same folders kept. The three files of `verify-backup --export` lacked them too, and had one hash.

**Cause.** Distant validators sign a block before it is final. The cut weighed such blocks, but each of the two exports had its own idea of where the ledger ends.

**Fix.** `rebuildWhatIsKept` decides that for a cut and for `recover --export`. So an export now also leaves out blocks that an earlier cut has given up. One file can never
show whether such a block was certified, so `verify-backup --export` refuses a file that ends with one. `recover --export` does the same while it has too few logs.

We did not let one file's export keep the block. Three equal hashes would have made that safe, but an export that was used alone could have had a block that the ledger skipped.

**Cost.** Operators of distant validators may have to exchange their files before they can export. A running ledger pays nothing.

**Test.** `TestAnExportHasEveryBlockThatACutWouldKeepOrIsRefused`.
