# What no cut can bring back

Each argument gives two histories that leave every surviving ledger with the same state and messages, and in which the right actions differ. Any rule acts alike in both, so it is wrong in one.

## An id that no ledger remembers

In one history `INV-7` committed in lost blocks, and its only participant dropped the record in format 4 or 5, or is gone. In the other, `INV-7` is new. To be safe in the first, the root must refuse every unknown id that has no date,
or whose date is not in the period, for ever. It could then run no call at all. So it refuses undated ids until its operators say that members have looked. From format 6, [participants keep such ids](bugs/reconciled-id-runs-again.md).

A UUIDv7 of the period never runs again, but gets no `split` event. Naming it would take a record of every deal for ever, on each participant. At 3,000 deals a second, three participants and 100 bytes, that is 78 GB a day.
`propose limits --id-retention` chooses how far back deals are named.
