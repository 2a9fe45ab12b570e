# Found by liars and fault runs

| what went wrong | how it was found | the fix |
| --- | --- | --- |
| A size limit was taken for a memory limit. 8 MiB of empty deliveries in a payload made each validator allocate 741 MiB. Headers, leaves and uncertified batches had the same fault | writing the `garbage` liar, then measured | `internal/untrusted` counts a message's parts before it is decoded |
| A carrier could pad a good delivery, with unknown fields or overlong digests, until no block could take it. The honest copies would then have been dropped as repeats | reading the relay as a liar would; now a test | unknown fields are dropped, and digests must be 32 bytes |
| The dialler shook hands while its socket was corked, so no link came up | the first mesh test | shake hands first |
| The relay panicked when a stream's held handovers were executed in parts | a test of 21 missed rotations | the inbox drops only those that were executed |
| The `lie` runs hardly tested a lying leader, because restarting a leader as a liar moves the lead to someone else | reading the workload | the `lying-leaders` workload |
