# Work that was set aside

After e06120f6 we built features and worked on speed, up to 3f7a81ad. None of that was released. Its CI did not pass dependably, and it changes format 5, which e06120f6 had
released meanwhile. It survives as one commit, **f2e4e660**, which is merged with `-s ours` and so has no effect on the product. The commits that its own journal cites are gone.

## What it holds

It changes 1,471 files, with 104,686 lines added and 12,209 removed. Read its entries with `git show f2e4e660:journal/NAME.md`.

| part | entries |
| --- | --- |
| Ports, by which a deal includes PostgreSQL or a token on a chain | `ports`, `connectors`, `chains` |
| Timers, keys for staff, numbered logs and checked upgrades | `timers`, `delegates`, `numbered-logs`, `checked-upgrades` |
| A log of changes, and mirrors of it in SQL | `changes`, `mirror-speed` |
| Speed over distance, and the choice of leaders | `open-slots`, `distant-shares`, `placing-leaders`, `limping-leaders`, `real-distance` |
| Overload and hot records | `on-time`, `lost-capacity`, `forecasts`, `hot-keys` |
| Execution on several threads | `parallel-execution` |

## Its figures

These are as that work reported them, mostly from single runs. We have not measured them again. Its target was 10,000 deals a second on seven 8-core machines at four sites.

| run | result |
| --- | --- |
| 30 minutes at the target | p99 0.91 s, none of 18 million refused, and the audit passed |
| A silent site, three runs | usual p99 1.0 to 1.3 s, worst 1.6 to 3.2 s, back under 1 s in 4 to 18 s |
| The same, while two other machines lost half their CPU | p99 over 10 s, and 25% refused |
| Five times a guessed peak | 92% on time, but none when capacity shrank |
| Against 397c831 | 11% more CPU for a deal; p99 225 against 332 ms |

Its last check was not clean. It showed no loss or wrong answer, but nine recorded runs failed on time at load averages of 100 to 620, and `make soak` failed.

## Bringing it back

A merge brings nothing, since git counts the commit as merged. Apply `git diff e06120f6 f2e4e660 -- PATH` with `git apply -3`, one part at a time.

- Its rules and protobuf fields are declared for format 5. They need a format that has not been released, and field numbers that are still free.
- It splits `ledger.Ledger` and `blockpath.Machine` into parts, so most of its changes there conflict.
- Its cuts name a branch, and members reconcile after them. Format 6 has a design of its own for cuts, which should stay.

## The bugs that it found

A name with no link is a file in that commit's `journal/bugs`. Unless a test is mentioned, we judged by reading.

### In e06120f6, and fixed from that work

Each Go test was seen to fail without its fix. The shared ports have no test of their own.

| bug | note |
| --- | --- |
| [a-liar-chooses-the-code-of-a-decline](bugs/a-liar-chooses-the-code-of-a-decline.md) | both SDKs; only Go's has a test |
| [pruned-one-block-early](bugs/pruned-one-block-early.md) | both SDKs |
| [scattered-lists-cost-memory](bugs/scattered-lists-cost-memory.md) | the value that is replaced |
| [client-tests-shared-ports](bugs/client-tests-shared-ports.md) | told in `unsent-call-stayed-pending` |
| [power-cut-two-receipts](bugs/power-cut-two-receipts.md) | the share of an abandoned block |
| [rollback-compared-too-early](bugs/rollback-compared-too-early.md), [paused-leader-stamps-old-time](bugs/paused-leader-stamps-old-time.md) | in every format |
| [padded-handover-of-a-large-ledger](bugs/padded-handover-of-a-large-ledger.md), [unpaid-levelling](bugs/unpaid-levelling.md) | rules of format 6 |
| [newcomer-waits-for-withheld-certificate](bugs/newcomer-waits-for-withheld-certificate.md), [newcomer-leads-after-two-changes-of-size](bugs/newcomer-leads-after-two-changes-of-size.md) | in every format |
| [two-rotations-depose-honest-leader](bugs/two-rotations-depose-honest-leader.md) | it had several causes |
| [liars-slow-their-ledger](bugs/liars-slow-their-ledger.md) | the debt for excused delays |
| [leader-cut-off-from-ledgers-stays](bugs/leader-cut-off-from-ledgers-stays.md) | by a rule of our own, which needs no new message |

### In e06120f6, and taken up with others of their kind

Their entries in this journal, and the README's known issues, say how each stands.

`csv-cut-in-last-cell`, `inherited-reader-drops-fields`, `cut-entered-twice`, `cut-past-the-records`, `split-draft-is-withdrawn`, `proposal-dropped-beside-a-switch`,
`oldest-history-lost-unnoticed`, `recover-killed-in-its-source`, the unsteady test of an inbox's search, the later ledger that stays closed after a cut,
the replaced ledgers that do not meet again, and late decisions under slow clocks.

### In e06120f6, and fixed anew

`hot-record-commits-fall-to-zero`, `calls-pile-up-for-missing-root`, `slow-name-server`, `private-lines-never-linked`, `outdated-draft-uses-up-id`, and 397c831's "would commit" have fixes and entries of their own in `bugs/`.

### In e06120f6, and still open

| bug | what that work has |
| --- | --- |
| `limping-leader-stays`, for a slow disk or a throttled leader | a fix that rests on its planned changes of leader |
| `small-requests-behind-large-ones` | room for small requests beside a large one |
| `unused-peer-suspected-late` | a greeting for each peer, which needs a rule |
| `overload-serves-nobody-on-time`, `late-when-capacity-falls` | a new design for shedding load, which still left some calls late |
| `silent-site-counts-as-near`, `silent-seats-hide-a-crowded-one`, and the inherited room in `burst-fills-a-distant-leaders-uplink` | changes to the pace. They cost speed, and we have not ruled them out for e06120f6 |
| A censor of large calls makes others send 14 times their bytes; two quick changes of size delay messages | no fix. Seen only on very slow machines, and not ruled out for e06120f6 |

### Not in e06120f6

| bugs | why not |
| --- | --- |
| `a-deal-is-busy-with-its-own-hold`, `a-tokens-silence-was-a-verdict`, `the-vault-pays-in-a-token-that-is-short`, `refounding-drops-ports`, `explorer-lists-a-ports-split-as-committed` and its known remainder | it has no ports |
| `cut-revives-timer` | no timers |
| `change-log-hid-participants`, `mirror-counts-a-booked-deal-twice`, `mirror-under-a-delegate`, the old values of `unpaid-levelling-and-old-values` | no change log or mirror |
| `out-of-scope-call-not-known` | no delegates |
| `parked-guess-lost-in-restart` | no guesses |
| `reconcile-reads-a-list-as-one-id` | no reconciling of ids after a cut |
| `mistyped-leader-order-exits-0` | no `leader` command |
| `liars-pass-the-lead`, `liars-show-followers-another-map`, `newcomer-makes-a-liar-credible`, and what `weakened-checks` adds | no heirs, surveys or placing of leaders, nor the checks of them |
| `follower-sheds-for-ever`, `refusals-outlasted-an-overload` | they are faults of the new shedding |
| `unsent-call-stayed-pending` | a fault in the fix for calls that pile up |
| The window of full blocks in `burst-fills-a-distant-leaders-uplink` | no open slots |
| `liars-keep-a-starter-abstaining` | a starter sits out two slots, and not twelve. We ran its test, and the ledger went on making final blocks |
| `share-overtakes-a-change-of-size` | a join takes only a header of the epoch under which it was opened |
| `inspection-races-delivery` | its driver never asks whether a block is sealed. The test has been brought over, and passes under the detector |
| `status-lags-applied`, `batch-pays-subtotals-by-spelling`, `memory-grows` | fixed already. That work made the first fix cheaper, and reworded the others |

Its soak left some seeds undiagnosed: 832 and 932 of `TestAnyFive`, and 83003385, 83007193, 83009898, 85007806 and 7100553 of the whole validators. A seed tells another story on other code,
so we cannot say whether e06120f6 has those faults.
