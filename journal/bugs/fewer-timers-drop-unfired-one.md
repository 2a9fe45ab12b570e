# A repeated call that set fewer timers lost one that had never fired

**Found by** a tester of 00b006be. No release had it.

**How it showed.** A purchase set a timer for each coupon that was still to come. The first paid, and a cut lost the call and the firing. The call
was made again, and set only the second coupon, in the first one's place. That timer was deleted when it fell due, and nobody was told.

**Cause.** If every place that the repeated call had filled was named as lost, its timers ended as splits, whatever their marks said.

**Fix.** That exception is gone. A lost firing that the marks do not match puts the call's timers for that method in doubt.

| option | why not |
| --- | --- |
| have the marks say how many timers the lost call set | a call that sets only the next coupon sets one each time, and a port keeps no marks |

**Cost.** The operators must also decide on a repeated call's only timer, if it has fired and now has another name, or if only a port or a
predecessor's export shows that it has fired. `propose timers --fired` ends it.

**Tests.** `TestACallThatIsMadeAgainWithFewerTimersDropsNone`, and `tools/faults/fewer-timers-drop-unfired-one.sh`.
