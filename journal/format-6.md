# Format 6

**The problem.** Several fixes change what validators compute, and format 5 is released. A running e06120f6 must take them one validator at a time.

**The choice.** Format 6 is enacted by the same proposal as format 5, from either 4 or 5. Until then a ledger computes, stores and sends what its release did. Package `released` has the fields
that each release knows, and hides or refuses any other, so a new field needs no code of its own there.

| option | why not |
| --- | --- |
| bring ledgers of format 4 into 5 at a restart, and keep one old format | validators of e06120f6 still run format 4 beside the new ones, and would disagree |
| make a ledger of format 4 pass through 5 | it would take two proposals, and gain nothing |
| a copy of the package for format 4 | the logic would stand twice |

**What we did not expect.** Seeds of the simulator that were pinned to show known issues stopped showing them, with no rule changed. They now name format 5.

**Checks.** A sample of e06120f6's logs replays to the same headers and checkpoints in `TestFormat5LogsReplayToTheirHeaders`. Of all 5,682 that we could replay, one differs: it proposes
format 6, which that release passed over. Folders that it left in the middle of deals and of a handover open in `internal/migrate`, and CI upgrades it under load on both engines.

**Cost.** We ran `calltree bench --rate 3000 --duration 20s` on 32 cores, three times for each commit in turn. All six audits passed. The fixes together cost about 4% of CPU, which is little more than the spread.

| commit | p99, ms | validators' CPU for a deal, ms |
| --- | --- | --- |
| e06120f6 | 354, 308, 278 | 5.55, 5.34, 5.37 |
| e5956395 | 263, 278, 297 | 5.59, 5.58, 5.73 |

At cb4078cf, with the later fixes, three more alternating runs of `calltree bench --rate 3000 --duration 20s` showed no difference. CPU for a deal was 5.38 to 5.76 ms against e06120f6's
5.47 to 6.45, and p99 was 254 to 260 ms against 245 to 255. That spread is too wide to confirm the earlier cost, or to rule it out. Every audit passed.

At b1235494, which adds [vouchers](vouchers.md), three more alternating runs show 16% more CPU. Ledgers also made about a sixth more blocks there, and we did not separate the two. Every audit passed.

| commit | p99, ms | validators' CPU for a deal, ms |
| --- | --- | --- |
| e06120f6 | 320, 247, 242 | 5.43, 5.94, 5.54 |
| b1235494 | 227, 227, 227 | 6.20, 6.44, 6.56 |

At 1fad64d9, the median is 14% higher, but the ranges overlap. In both commits the CPU follows the number of blocks, and runs with as many blocks cost the same. Every audit passed.

| commit | p99, ms | validators' CPU for a deal, ms | blocks a second on a ledger |
| --- | --- | --- | --- |
| e06120f6 | 344, 262, 219 | 5.56, 5.30, 6.33 | 46.5, 46.4, 59.6 |
| 1fad64d9 | 261, 233, 224 | 5.55, 6.35, 6.36 | 47.6, 56.5, 59.4 |
