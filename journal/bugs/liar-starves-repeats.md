# One lying leader kept a repeated call unanswered

**Found by** a model that tried the journal's known faults on real processes.

**How it showed.** While one member sent old calls again, a lying leader left out another member's repeat for a minute, and kept the lead.

**Cause.** Any old request in a block started every repeat's wait again, without end.

**Fix.** That excuse ends 30 s after a repeat has reached the head of its queue. The queues take turns, so an honest leader has served it long before. Excusing only
blocks that use most of the ration was considered, but a liar can fill the ration with anything.

**Cost.** A liar can still delay a repeat by 30 s before it is replaced. A flood of repeats that keeps an honest leader's queues full for that long can replace it too.

**Test.** `TestOtherRepeatsDoNotExcuseLeavingOneOutForEver`.
