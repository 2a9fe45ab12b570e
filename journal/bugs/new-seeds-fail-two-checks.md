# New seeds of the whole validators fail two of the simulator's checks

**Found by** a model that ran seeds from 700001 on 80a58dfd. Both look like faults of the checks. **They have not been changed yet**, since a second reader must agree first.

**Seed 700314, "a validator reads its log only to execute a block or to send one".** A validator that had just restarted read two blocks, of 20 and 60,583 bytes. A trace of the reads shows that
both were for delivery, which the check means to allow for four blocks. But its allowance goes by `largestBlock`, which was still zero for that process. It should go by the largest block that
is waiting as well. Seed 702964 fails the same check, and has not been traced.

**Seed 700327, "a restored ledger certifies nothing new until the others have confirmed it".** All seven were stopped and restored just after they had signed block 34. A liar's twin then put their
earlier shares together. The block's time was past the restore's by the signer's own clock, which the check takes for a new block, although that signer was down. It should also ask whether the
block was executed after the restore, as its other condition does.
