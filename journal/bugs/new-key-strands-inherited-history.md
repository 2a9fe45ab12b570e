# A new backup key stranded the history that a newcomer had taken over

**Found by** a tester of fec6c6f7.

**How it showed.** `health` and a dry run passed without the old key. A recovery with the new one then had none of the old events.

**Cause.** Nothing recorded that a backup relied on a leaver's shelf. Renewal and the label knew only the shipper's own.

**Fix.** The label's history begins where the archive's does, so a dry run and a recovery miss what they cannot read. Renewal copies inherited
segments that lack the present key, and warns until it has.

**Test.** `TestANewKeyAloneRestoresHistoryThatWasTakenOver`.

**Cost and limits.** A newcomer reads the start of each inherited segment once, and a new key stores them a second time. The leaver's shelf stays under the old key.
Its successor cannot know who else serves history from there with that key, so to delete it or encrypt it anew could take their only copy. That was not tried.
`TestARetiredKeyOpensNothingOfALeaver` is expected to fail.
