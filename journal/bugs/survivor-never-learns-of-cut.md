# A survivor never learnt of its ledger's cut

**Found by** a tester of e06120f6.

**How it showed.** A validator with blocks from beyond the cut was started together with the others, and often stayed in the old epoch, with nothing in its log.

**Cause.** Handovers are shown as a link is made, and a validator listens before it has read its state. Links were made again only by a validator that was
itself behind, or that was asked for blocks. The survivor had more blocks than the others, and asked for none.

**Fix.** A validator makes any link again whose other end had not heard of its latest cut.

**Cost.** After a cut, a link between two validators that start together may be made twice.

**Tests.** `TestASurvivorLearnsOfACutFromValidatorsThatWereStillStarting`.
