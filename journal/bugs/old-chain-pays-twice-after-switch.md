# A chain of timers from format 7 paid twice if it ran again after the switch

**Found by** a tester of 00b006be. No release had it.

**How it showed.** In format 7 a call set a timer, whose firing stayed on its ledger and set a second, which paid on a peer. A cut lost all
three. After the switch the member made the call again, and the peer was paid twice.

**Cause.** A timer kept its id of format 7 only if that id was named as lost. The first timer had left no trace, so it got an id by place. The
second one's id of format 7 is made from the first one's, so it no longer matched.

**Fix.** On a ledger that may have lost blocks, a timer keeps the id that format 7 would have given it, and its firing carries that to every
ledger that it calls. A timer takes that id if it is named as lost, or if a lost firing from after the switch has come of it. If that is said
only after the timer was set, the timer is in doubt.

**Cost.** On such a ledger a timer and its firing have about 50 more bytes. Setting, reading and firing one scan for lost firings.

**What is left.** An id of format 7 comes from the timer's name. So a timer that fired in that format is not recognised under another name.

**Tests.** `timer_switch_test.go` in `internal/ledger`, and `tools/faults/old-chain-pays-twice-after-switch.sh`.
