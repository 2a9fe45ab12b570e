# A replay gives what was signed

## The problem

A restart executes the blocks since the last checkpoint again, and signed whatever came out. An outside review upgraded seven
validators in Amsterdam whose Go contract used `AddDate`. Format 1 had run it in the machine's zone, and the new binary replayed it in
UTC. All seven computed the same new header and certified it, so one id had two receipts that both verified.

The zone was one cause. The fault was that nothing compared a replay with the past: any change that five validators share does the same.
The tests missed it because each restarted a ledger on the binary that it had had, or changed one validator of seven, which the
others outvote.

## The zone

| option | |
| --- | --- |
| put decoded times into the host's zone for format 1 | misses `time.Unix`, `Local()` and `time.Date(..., time.Local)` in a contract |
| start in the host's zone, and start the process again after the switch | right, but a second way to restart |
| set `time.Local` around each block of format 1 | chosen. Other goroutines read that pointer only to print a time |

## What to compare with

Three records exist, and none is enough alone.

| record | covers | misses |
| --- | --- | --- |
| the archive's certificates past the checkpoint | any stop but a power cut, and the folders of earlier releases | it is not synced, and a follower gets a certificate up to two gaps late |
| digests in the engine's log | a power cut, up to the engine's last sync | folders of earlier releases |
| peers' certificates | a validator that lagged or lost its disk | the case in which all lost the same |

A restart used to delete the archive past the checkpoint, which is exactly the evidence. It now keeps what it can read without a gap.
A validator that finds its own certificate there adopts it and sends no share.

For the digests we weighed a file of their own, synced with each block (a second sync on the critical path, which
[votes-and-syncs.md](votes-and-syncs.md) worked to avoid), and such a file without syncs (no better than the archive after a power cut).
In the engine's log they cost one small write and no sync. A queue carries them there. The engine closes it before its last sync, and the
driver drops any share that it could not queue, so a clean stop has no window at all.

Each header commits to all earlier ones, so we first meant to record only the newest. But execution may run only 64 blocks ahead of
certification, and a replay is often longer, so it could never reach that header without signing the ones before.

## Wrong guesses

- **Record what was computed, as the block is sealed.** That is simpler, but execution runs ahead of a disputed block. Seven validators with
  a bad binary would record wrong digests for later heights that nobody had signed, and once repaired they would refuse those for ever.
  Only a share that leaves is recorded, and shares leave in order.
- **Never sign a second header for a height.** Then a ledger that was split four to three, or seven ways by a contract that is not
  deterministic, could never be repaired, as it could before. So a validator may sign again once enough other seats show that they did not
  sign its first header, and a quorum has no certificate.
- **Stop at once on a mismatch.** The one validator that held the last certificate was then gone before the other six had asked. It stays for 2 s.
- A test found that the step in which a peer's certificate proved the header wrong also released the share. A failure now stays in the
  machine's output, and nothing is released after one.

## What remains

If every validator loses power at once, the last few blocks may have no record anywhere.

At first three dissenters were enough for a split. A review showed that one lying leader and two lagging validators make three, and that a
changed binary then certified one height twice. It now takes five, or three and the operator's `--split-at`.
[block-path-review.md](block-path-review.md) has the options.

## The leaver after a crash

A replay can pass the block that seals a handover while the old epoch's last blocks still lack certificates. The roster then dropped the
leaver, whose share may be the fifth. Keeping the previous set as guests for good also cures that, but lets a retired key fetch blocks and
snapshots until the next rotation. The leaver now stays a guest only until this validator has published the handover.
