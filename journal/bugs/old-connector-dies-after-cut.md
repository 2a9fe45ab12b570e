# After any cut, a connector of 356aa418 never worked again

**Found by** a tester of the work on format 8, with `tools/faults/old-connector-dies-after-cut.sh`. It was never released. The connector
called every answer malformed, so the port stayed stopped, and the ledger decided no call with a member's own id.

**Cause.** Format 8 added fields to the certified `PortStatus`, and a program refuses a certified answer with a field that it does not know.

**Fix.** A query states the newest format that its program can read, and the ledger leaves every later field out of the answer. A query that
states none is of format 7. Of the other fields that are new in format 8, none can reach a leaf, a header, a receipt or a genesis.

An audit of 356aa418 finds nothing wrong with an open try that is confirmed outside, perhaps for another deal. So while a port is not
accounted for, such an audit does not count as reconciling until every order that was open at the cut has ended or been ordered confirmed.

| other option | why not |
| --- | --- |
| Require new connectors before the switch | A cut switches its ledger, so the upgrade would fall in the middle of a disaster |
| Believe every audit that reconciles | After an id was drawn twice, the lost deal would be paid again |

**Cost.** A client makes its first query about a port twice, since it learns the ledger's format from the answer. An earlier connector names
no deals, so calls with ids of their own wait until the books reconcile.

**Tests.** `TestAQueryOfFormat7GetsNoLaterField`, `TestAWitnessOfFormat7DoesNotVouchForAnIDThatWasDrawnTwice`,
`TestOnlyAnswersHaveGainedCertifiedFieldsSinceFormat7` and `TestAPortQueryStatesItsFormatOnlyToALedgerThatCanReadThat`.
