# New seeds of the whole validators failed two of the simulator's checks

**Found by** a model that ran seeds from 700001. A second model traced all four seeds, and agreed that the checks were wrong and the validators right.

**Seeds 700314, 702964 and 704253, "a validator reads its log only to execute a block or to send one".** In each, a validator that had restarted read a block of 60 kB in order to execute it.
The check means to allow for four such blocks, but it went by the largest block that any validator of the ledger had executed, and this was the ledger's first. It now also allows for
four of the largest that was proposed within the last five heights, as far as that is larger. Once that block has been executed, or has been lost for five heights, the allowance is what it was.

**Seed 700327, "a restored ledger certifies nothing new until the others have confirmed it".** All seven were stopped and restored 1 ms after they had executed and signed block 34. A liar's twin then put their
earlier shares together. The block's time was past the restore's by one signer's own clock, which the check took for a new block, although that signer was down. A block's time now
makes it new only for a signer that had not executed it before the restore. Asking whether any validator had executed it by then would have excused more.

**Test.** The four seeds passed with only the checks changed. The planted bugs "a fetch reads a block that it does not send" and "a restored validator signs at once" are still caught, within 60 seeds.
