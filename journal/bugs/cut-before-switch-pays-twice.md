# A cut or a founding in format 7 kept its faults after the switch, and an old cut came back to life

**Found by** a tester of aaef3301, with `cut-before-switch-pays-twice.sh`, `refounded-in-format-7-pays-twice.sh` and `switch-revives-old-cut.sh`.

**How it showed.** A ledger that was cut in format 7, and switched before it reopened, rejected a call that its port had paid. A consortium that was founded again
in format 7, and switched at once, collected a firing twice. On a ledger whose cut was long past, the switch began a week in which a new port held up every id with no date.

**Cause.** Doubt began only in the block of the cut or the founding, and the reopening was taken to be the first open block of format 8.

**Fix.** The switch puts in doubt each port that a loss has left stopped, tells the roots that were cut too, and holds timers for a peer that has yet to come back from its cut.
A ledger that is open at its switch takes no port for lost. A plan that founds a ledger on an export must begin it in format 8, because nothing can guard the blocks before the switch.
One that names its states only by their hashes is refused by `validator check`, and otherwise its ledgers exchange their lists at the switch.

**Cost.** A port that an old cut has left stopped holds up ids with no date from the switch on, until it is audited or `--all-named`. Members must upgrade their programs before a new founding.

**What is left.** Another root waits only once it and the port's ledger have both switched. Format 7 pays an id that is dated ahead, which `TestAUUIDThatFormatSevenHasPaidEarlyIsNotPaidAgainAtItsDate` shows as an expected failure.
Timers are held only for a peer that has yet to level with this ledger, since no header says that a ledger is closed. `TestASwitchHoldsTimersForAPeerThatIsLevelAndStillClosed` shows that in the same way.
A root that has switched still waits for a port that a peer opens in doubt, since one loss may have struck both.

**Tests.** `TestASwitchHoldsTimersOnlyForAPeerThatHasYetToComeBackFromItsCut`, `TestAPeersNewPortHoldsUpASwitchedRootOnlyIfThePeerMayHaveLostIt`,
`TestASwitchPutsInDoubtWhatAnEarlierCutHasLeftUnsettled`, `TestASwitchRevivesNoCutThatHasBeenDealtWith`,
`TestLedgersThatWereFoundedAgainInFormatSevenTellEachOtherOnceTheySwitch` and `TestAnExportFoundsNoLedgerOfAnEarlierFormat`.
