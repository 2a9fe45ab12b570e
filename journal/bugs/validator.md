# Bugs in the validator's shell

| found by | bug | fix |
| --- | --- | --- |
| offering 20,000 deals a second to a busy machine | Nothing limited calls below 40,000 a ledger. Blocks grew to a second, trees missed their deadlines, and 850 deals a second committed. | `internal/validator/throttle`; see [overload](../overload.md). |
| wiping a validator with 100 million records | The others took over a minute to hash their checkpoint, which was all the patience that the asker had. It fell back on the first state's file, which had been deleted, and stopped. | It waits for as long as three validators hold the checkpoint, up to an hour. |
| reading the two engines beside the snapshot code | One liar could attach an anchor proof to a true snapshot, which Simplex would refuse at every start. | Anchors are gone. |
| reading the throttle | Calls that a liar replayed counted against their submitter, who was then told "busy". | Only a validator's own clients' calls count. |
| reading the snapshot server | It queued 32 messages of up to 10 MiB from anyone, and a flood pushed out honest requests. | Requests are at most 64 bytes, and each peer waits its turn. |
| the independent check, flipping a bit in every file of `state/` | Pebble takes damage anywhere in its manifest for a torn end. It forgot the table with the first state, and replayed the last checkpoint over nothing. The validator ran on that, found that it differed from its ledger, and stopped for good. | Commits form a chain of marker keys, checked at each start. Refusing any manifest that ends badly would have discarded good states after a power cut. |
| rotating all seven seats in a few seconds | Outcomes and events were lost for good. | A newcomer copies them before it takes its seat; see [recovery](../recovery.md). |
| reading the intake | A newcomer gave a clock reading to anyone who asked, so a liar could hand it the seat before it had caught up. | Only a seated validator answers. |
| reading the snapshot client | Its timeouts added up over a whole download, so 15 hiccups ended a long one. | Only a round in which no source sends anything counts. |
