# Laggards' old checkpoints hid an impasse

**Found by** `make race`, on a crowded machine.

**How it showed.** Two validators had the state, two were far behind and three were emptied. The laggards warned that they needed a snapshot. The emptied ones looked for one for ever, with no warning.

**Cause.** A snapshot needs f + 1 seats that hold the same checkpoint, but the warning counted the seats that held any later one. Seen from height 0 those were four, unless the emptied validator
had happened to replay the laggards' blocks first. Each seat was also asked only once, so its answer still counted after it had been stopped, emptied or restored.

**Fix.** The warning uses the fetcher's own rule, `snapshot.CommonHeights`, and only the answers that have come since the last check.

**Cost.** A validator that stands still asks each seat one small question every 5 s, or about once a minute while a snapshot is on offer.

**Tests.** `TestAnImpasseIsWhenTooFewSeatsShareACheckpoint` and `TestAnImpasseIsJudgedByWhatTheSeatsHoldNow`.
