# A payee saw a timer's parties, a signer saw a timer of others, and a replaced timer ended in silence

**Found by** a tester of 356aa418, with `firing-shows-its-parties-to-a-payee.sh`, `signer-sees-timer-of-other-parties.sh` and `replaced-timer-ends-in-silence.sh`.

**Cause.** A firing's event had one copy for its parties and the named members together, which listed them all. `scheduled` and `unscheduled` were ordinary
events of their tree, so they reached its signers, and the parties of a firing that set a timer for others. `schedule` told only the new timer's parties.

**Fix.** From format 8 the parties and the named members have separate copies. The events about a timer go to its parties alone. If a signer is no party, the
auditors' copy has the contract as its signer and the submitter in its data, so that it still joins its deal in the change log. A timer that is replaced gets `unscheduled`.

**Cost.** One more leaf for a firing's event with named members, and one or two for a replacement.

**Tests.** `TestAPayeeDoesNotLearnATimersParties`, `TestOnlyATimersPartiesHearOfIt`, `TestThePartiesOfATimerThatIsReplacedAreTold`.
