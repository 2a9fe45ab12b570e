# The gateway's replies had no bound in bytes or in time

**Found** by reading the code of 356aa418. `/v1/events`, `/v1/changes` and `/v1/versions` counted entries, so 10,000 large ones made a reply of hundreds of megabytes. A program that stopped reading kept that in memory for ever.

**Fix.** A reply ends with the entry or block that takes it past 8 MiB. Each 64 KiB of any reply or stream must be taken within a minute.

**Cost.** Changes are encoded twice, once to measure them.

**Tests.** `TestAReplyOfChangesEndsAtItsLimitInBytes` and `TestAProgramThatStopsReadingIsHungUpOn`.
