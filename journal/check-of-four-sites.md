# The independent check of four sites

No scenario of [`tools/promises`](check-of-format-5.md) put a ledger's own validators apart, so none met [open slots](open-slots.md).
A model that wrote none of the product added two troubles, each on both engines: `bin/promises --only 15`, up to 18.

| scenarios | trouble | |
| --- | --- | --- |
| 15, 16 | sites | On `four-sites`, sites are cut off while leaders are killed or paused, or every seat is killed. Leaders step down twice in a row, and are restarted, wiped, rewound, rotated, severed and throttled |
| 17, 18 | distant liars | Every kind of liar leads beside a second one. Two more hand the lead over, and then a site is lost |

The validators of a ledger execute on one to four threads. The whole judge applies, and the load has three additions.

- A quarter of the calls read one tariff, while others change it, half of them with so short a deadline that they may die waiting. Some readers reject themselves if they see the latest change.
  The judge requires that this change had committed, so a rejection that rests on a guess would show.
- Those readers append to numbered logs. A log must end with each commit's entry once and no gap, and a listing must show only committed entries, which never change.
- Another client asks for the status of applied calls. It must say committed, and applied too unless it has waited its 3 s.

## Wrong guesses

- `four-sites` alone was expected to open slots. On four busy cores the gap between blocks is 70 ms, and the near quorum's round trip is less. So some episodes use a round trip of 280 ms.
  No metric counts open slots, so their use there is inferred from the pace.
- The driver learnt the truth about a gateway's call by sending it once more. The SDK may now refuse that unsent, so the judge missed 30 commits that the gateway had rightly reported.
  The driver now asks until the ledger answers. With those outcomes taken from the history, the same record is clean.

## What it found

Scenarios 1, 7, 8, 11 and 13 to 18 were each judged clean at least once, at 30 to 60 calls a second on four busy cores. Runs of 1, 2, 4 and 13 met time limits there, and were not judged.

**[A leader that woke from a pause made a block with an old time](bugs/paused-leader-stamps-old-time.md)** (138bf541, scenario 15, seed 4001). Three calls were decided
2.1 to 2.6 s before they were sent, and the judge allows 2 s. It was seen once, on an overloaded machine, so a clean run since the fix proves little.

**`devnet recover` ended the ledger's validators of the earlier release** (scenario 9, seed 3235), which then lost its quorum. It wrote the end of a slow disk to their standard input,
and 397c831 stops at any line that is not a clock's offset. So that run judged nothing about mixed releases.

Not checked on real processes: the loss of unsynced writes, since `kill` leaves the page cache; rival cuts; `reconcile` under load; and how long a change of leader takes.

## The remaining scenarios

The devnet had been ending 397c831's validators, by a line that they do not know. With that mended, scenarios 2, 3, 4, 6, 9, 10 and 12 of seed 3235 had no violation.
Scenario 5 **failed**: three requests for history at a validator's own door got `unavailable`. Two of `title`'s newcomers had been restarted while copying history, and needed nine more seconds, so one of those
had probably said that it was still copying. The record does not say which validator was asked.

The code leaves no other cause. Just three of the door's requests read old blocks. One asks from height 0, which is `unavailable` only on a validator that is copying or has not started, and one that had not started would have failed the others too.
That answer is right, and is documented: the SDKs ask another validator. The check's own bare client did not know of it. It now seeks out a validator that is copying, repeats a request only
while that one says so, and still demands the whole answer from it.
