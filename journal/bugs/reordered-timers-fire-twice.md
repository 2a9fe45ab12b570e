# Timers that a lost call set again in another order fired twice

**Found by** the author of [the ids by place](renumbered-timer-fires-twice.md), who left it as a known issue.

**How it showed.** A call set two timers for one method, and the first fired. A cut lost both. The call was made again, and set them the other way
round. The one that had fired paid again, and the other ended as a split.

**Cause.** An id by place says how many of a call's timers have fired, but not which.

**Fix.** A firing carries digests of its timer's name, arguments, time and delay, and those of the first timer in its chain. Peers keep them with the
commit. If a repeated call has a lost firing that they do not match at the same place, all its timers for that method are in doubt, [even if as
many have fired](fewer-timers-drop-unfired-one.md). `propose timers --fired` and `--unfired` end the doubt.

| option | why not |
| --- | --- |
| put the digests into the id, so that ports would keep them too | the id would differ between the runs, and a predecessor leaves only hashes of whole ids |
| accept a match at any place | a counter that has moved by one gives a timer its neighbour's name and arguments |
| have no digests, and always ask the operators | tried first. `TestATimerCommitsOnceAcrossACut` then needed them for a call that was repeated exactly |
| let an ordinary release fire them | operators enact that without looking at any timer |

**Cost.** A timer has 16 or 32 more bytes, in the store and in its firing's messages. Operators must decide if a repeated call has timers for one
method, of which some have fired, and those were renamed or paid only through a port. On a ledger that has had a cut, a call that sets a timer runs
alone on its thread, and scans for lost firings.

**What is left.** A repeated *firing* that sets several timers in another order is caught only if those timers left the ledger themselves. It is not
caught if they only set further timers that did.

**Tests.** `tools/faults/reordered-timers-collect-twice.sh`, and `timer_doubt_test.go` in `internal/ledger`. That replaces `TestATimerThatIsSetAgainUnderAnotherNameFiresOnce`, whose three renamed timers
cannot be told from reordered ones.
