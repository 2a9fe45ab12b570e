# Two liars and a validator that was upgraded early could stop a replay

**Found by** a model that reviewed format 3, by reading. It was not seen on real processes.

**Cause.** A ledger switches its format at the first block with three seats' clock readings in the new one. A validator on the new binary gave its reading to any seat
that asked. Two liars could add theirs, and have the seats on the old binary certify that block as an empty one. After their own upgrade, those would replay it as the switch, and stop.

**Fix.** Until its ledger has switched, a validator shows no reading before it has had links to four other seats. Only validators of one format link, so at least
three honest ones have then left the old binary, and the rest cannot order a block. This guards the upgrade to format 4 and later ones.

**Cost.** None, since a block needs five validators anyway.

**Test.** `TestAValidatorThatIsUpgradedEarlySignsNoReadingUntilFiveHaveLinked`.
