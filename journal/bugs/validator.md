# Bugs in the validator's shell

| found by | bug | fix |
| --- | --- | --- |
| offering 20,000 deals a second to a busy machine | Nothing limited calls below 40,000 a ledger. Blocks grew to a second, trees missed their deadlines, and 850 deals a second committed. | `internal/throttle`; see [overload](../overload.md). |
| wiping a validator with 100 million records | The others took over a minute to hash their checkpoint, which was all the patience that the asker had. It fell back on the first state's file, which had been deleted, and stopped. | It waits for as long as three validators hold the checkpoint, up to an hour. |
| reading the two engines beside the snapshot code | One liar could attach an anchor proof to a true snapshot, which Simplex would refuse at every start. | Anchors are gone. |
| reading the throttle | Calls that a liar replayed counted against their submitter, who was then told "busy". | Only a validator's own clients' calls count. |
| reading the snapshot server | It queued 32 messages of up to 10 MiB from anyone, and a flood pushed out honest requests. | Requests are at most 64 bytes, and each peer waits its turn. |
