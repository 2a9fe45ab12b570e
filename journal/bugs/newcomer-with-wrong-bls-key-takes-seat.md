# A newcomer with the wrong BLS key took its seat

**Found by** a model that tested real processes.

**How it showed.** With two validators down, a third was replaced by one whose `bls.key` was another's. Only four could then sign, and the ledger stopped.

**Cause.** A newcomer takes its seat with a clock reading, which only its node key signs. It compared its BLS key with its seat's only afterwards.

**Fix.** Under the scheme `bls`, it sends no reading unless it holds the key that was approved. It warns meanwhile, and the leaver keeps the seat.

**Test.** `TestANewcomerWithAnotherBLSKeyTakesNoSeat`.
