# A withheld certificate can keep a newcomer from its seat until an honest leader is replaced

**Found by** the simulator of whole validators, in one of 10,000 fresh seeds. It has not been shown on real processes.

**How it showed.** A lying leader was replaced for withholding certificates, two blocks before a handover. Its honest successor lost the lead 250 ms later, though
no machine or link had failed.

**Cause.** The seats made the withheld certificate among themselves, just before the new leader took over, so nobody sent it to the newcomer. The newcomer executes a
handover only when it has every earlier certificate, and it waited its usual patience of 196 ms before it asked for that one. Both liars were still in the old
epoch, so the new one had no quorum without the newcomer. The engine's timeout of 220 ms ran out just as it took its seat.

**Fix.** A newcomer that holds a later certificate asks for the missing one at once. It does so once for each block, so a liar that shows it gaps costs it no more than that.

**Test.** `TestANewcomerSoonAsksForACertificateThatWasLeftOut`.

**Cost.** At most one more question for each block, until the newcomer is seated.
