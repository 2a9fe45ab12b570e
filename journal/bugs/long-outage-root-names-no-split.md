# A root named no split once it had forgotten the id

**Found by** a tester of 2df453c6.

**How it showed.** A participant lost a deal, and was down for longer than the root remembers a UUIDv7. The root's history said only that the deal had committed. For an old id of another kind, co-signers got no event.

**Cause.** The root checked the participant's word against its memory of ids, which an outage outlasts.

**Fix.** The root notes each commit that it sends again from its records. It takes the signers from there, and gives a forgotten id a stub once it is dropped.

**Cost.** One more key, for good, for each commit that is sent again. Such a stub has the height at which the split was named.

**Tests.** `TestARootNamesASplitAfterAnOutageThatOutlastsTheID` and `tools/faults/long-outage-root-names-no-split.sh`.
