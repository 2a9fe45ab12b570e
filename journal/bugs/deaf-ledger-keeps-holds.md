# A ledger that could send but not hear kept other roots' holds

**How it showed.** In `isolate-in:title` at 3,000 deals a second on eight crowded cores, `customs` still had 4,425 old holds of `cash`'s trees 5.6 s into the
fault. At 300 a second it had none.

**Cause.** Any delivery of 16 KiB counted as a sign of life, since an acknowledgement might be queued behind it. `title` went on sending calls until it suspected
its peers, and then sent their aborts. Only after that did their own wait begin. A peer that seemed to have been heard was not even probed.

**Fix.** From format 7 a delivery that reaches the head of its stream excuses only as much silence as it is late. An acknowledgement cannot be queued behind fresh batches.
Nor does any delivery put a probe off. A first fix lacked that, and the same run still had 6,408 old holds. With both it had at most 206, and with `title` cut off both ways none.
Those are one run each, on cores so crowded that a deal took over a second before the fault.

**Test.** `TestAPeerThatCannotHearIsSuspectedHoweverMuchItSends`, and `TestAPeerWhoseAcknowledgementIsBehindABacklogIsNotSuspected` for the other side.
