# `status` took back "applied"

**Found by** a model that checked the known issues.

**How it showed.** On a busy root, a call was answered as applied, and its status then said that it was not, for up to 0.4 s.

**Cause.** The Go client heard the participants' acknowledgements from the root's leader as they arrived, before the root had put them in a block.

**A fix that was too narrow.** The leader was made to put them in any block that has a query. If the leader changed just then, the next one could still answer first.

**A fix that cost too much.** In format 4 every deal waited for the root's certified word. On one machine of 32 cores, `calltree bench --rate 3000 --duration 10s` went from a p50
of 162 ms (159 to 165) to 178 ms (160 to 190), in three runs of each. Over distance it cost 80 to 250 ms.

**Fix.** A client remembers what the participants have told it until the root says the same, and any other client's status waits for the root's word. See [the design](../applied-early.md#taken-out-and-put-back).

**Test.** `TestStatusNeverTakesBackApplied`, `TestARepeatIsAppliedIfTheCallWas` and `TestAnotherClientsStatusWaitsForTheRootsWord` in `client`, `applied.test.ts`, and
`TestARootTakesAnAcknowledgementBeforeItAnswersAQuery` in `internal/validator/blockpath`.
