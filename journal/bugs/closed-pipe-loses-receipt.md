# A receipt was lost to a closed pipe, or glued to the last one

**Found by** a model that tested the clients (also `receipt-glued-to-last`).

**How it showed.** `call --receipt F | grep -q committed` could die with 141 and no receipt. A receipt that was added to a file with no final newline made both unreadable.

**Cause.** The outcome was printed first, and SIGPIPE was not ignored. The end of the file was not looked at.

**Fix.** Commands that report an outcome ignore SIGPIPE, and save and sync the receipt first, on a line of its own. A file that cannot be written is found before
anything is sent. `status` fails if it cannot report.

**Test.** `testReceiptsAreKept` in `cli`.
