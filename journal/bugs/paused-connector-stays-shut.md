# A paused connector kept its port shut for as long again

**Found by** a tester of 356aa418. After a pause of 70 s in an audit, every sale was refused for 71 s more.

**Cause.** A failed audit was followed by a rest as long as itself, and no try is reported without an audit. One that succeeded after a pause put the next off for ten times as long.

**Fix.** The rest after a failure is at most 3 s. The rest after a success goes by the quicker of the last two audits. The tester's script now books a sale 3 s after the pause.

**Cost.** A system whose books have become slow is read twice before the audits grow rarer.

**Test.** `TestAnAuditThatFailsLateIsSoonRepeated` and `TestOneSlowAuditDoesNotPutOffTheNext`.
