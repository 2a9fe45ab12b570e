# Memory grew by half in two hours

**Found by** a model that ran six machines for two hours at 3,000 deals a second, and did not look for the cause.

**Causes.** [Old Starlark versions](old-versions-stay-in-memory.md) were one leak, though that run deployed none. The rest fits the state's two caches, which hold 288 MiB or more and
fill only as the state grows. That run's mean validator gained 126 MiB. Its machines are gone, so this is an inference.

**The check.** If the caches are the cause, small ones must make memory level off while the state goes on growing. In 64 minutes at 300 deals a second with `cache_mib = 16`, the mean
validator went from 141.2 MiB at minute 40 to 141.6 at minute 60. A `cash` validator's live heap was no larger at minute 60 than at minute 20, and the number of goroutines stayed at about 121.
None of 1,157,606 deals was refused, and the audit passed. [The page of earlier figures](../earlier-figures.md#two-hours) has the table.

**What it does not show.** The machine was shared and the rate a tenth of the first run's, so a leak of a few bytes a deal would be hidden. No test in CI covers it.
