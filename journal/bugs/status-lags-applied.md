# `status` took back "applied"

**Found by** a model that checked the known issues.

**How it showed.** On a busy root, a call was answered as applied, and its status then said that it was not, for up to 0.4 s.

**Cause.** The Go client heard the participants' acknowledgements from the root's leader as they arrived, before the root had put them in a block.

**A fix that was too narrow.** The leader was made to put them in any block that has a query. If the leader changed just then, the next one could still answer first.

**Fix.** The Go client, and so the command line and the gateway, waits for the root's certified word, as the TypeScript SDK always did. Any later query is ordered
after that. The API still passes acknowledgements on to a session that asks, so the first fix stays for those.

**Test.** `TestStatusNeverTakesBackApplied` in `client`, and `TestARootTakesAnAcknowledgementBeforeItAnswersAQuery` in `internal/validator/blockpath`.

**Cost.** A deal across ledgers is reported as applied one block later. On two-core machines that block was [about 11% of a deal](../applied-early.md), and we could not
measure there again.
On one machine of 32 cores, `calltree bench --rate 3000 --duration 10s` went from a p50 of 162 ms (159 to 165) to 178 ms (160 to 190), in three runs of each.
