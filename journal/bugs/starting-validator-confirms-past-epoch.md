# A validator that was starting confirmed a past epoch to an empty one

**Found by** a model that fixed the trust of empty validators, as a lead. Another model reproduced it on real processes.

**How it showed.** A validator had lost its data and its note of the epoch. Three leavers' kept keys offered it a state from before three
rotations, and one true peer was starting on a slow disk. It took that state after 5 s, although three kept keys are meant to deceive no single validator.

**Cause.** A snapshot is trusted once five seats have answered, because one of them is honest and has shown its handovers. But handovers are shown only
as a link is made, and a validator links before it has read its state. It answered both then and later, over a link on which it had shown none.

**Fix.** A validator says which checkpoints it holds only if the asker, in the greeting of their present link, knew of every handover that it can show.
Otherwise it makes the link again. It answers nothing before it has read its state. One that has no checkpoint also goes by its noted epoch,
so it does not count itself, or answer others, in an earlier one.

**Cost.** An asker's links are made again once if the ledger has rotated since they were made, which can take a second.

**Test.** `TestAValidatorThatIsStartingConfirmsNoPastEpoch`. Its first half fails without the rule about starting, and its second without the rule about links.
