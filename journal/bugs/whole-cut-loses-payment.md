# A cut said that nothing was missing, and undid a payment

**Found by** a tester of e06120f6.

**How it showed.** Every `state/` was lost, and the last backup was older than the logs. `recover` said that blocks were missing, but filled the folders. The cut that followed was whole.

**Cause.** Filling a folder moved away the certificates that showed the loss. And a validator vouched for a whole cut because it had its log, whatever was in that.

**Fix.** Nothing is installed while blocks are missing. A validator vouches only if its log can be read, and has no signature or final block past the cut. Any
source's log that goes on past a gap shows a loss, and so does a later handover.

**Cost.** Each log is read once more. A validator whose log is damaged cannot sign a whole cut.

**Test.** `TestALogThatGoesOnPastAGapShowsThatBlocksAreMissing`, on both engines.
