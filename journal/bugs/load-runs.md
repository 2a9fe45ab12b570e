# Found by the hot-account, partition and rotation runs

None of these gave a wrong answer: `check.py` found nothing wrong in what committed.

| what went wrong | how it was found | the fix |
| --- | --- | --- |
| With 400 ms between ledgers nothing committed for 12 s, and 36% of a 20 s run was refused. Opening a link takes 2.5 round trips each way, so each hop of a tree was suspected in turn | `slow`; the refusals' reasons named one link after another | links stand ready in a small consortium (`journal/mesh.md`) |
| Calls that started within one tick of the clock had equal ages, and their random serials broke the tie. So a second offer for a cargo could wound the first just before it committed, run with its old age, and overtake a waiting `set_tariff`. The writer took up to 7.4 s instead of 2.7, and p99 was 10.1 s | `slow`: 198 of the doubled sales had needed a second attempt | each call is younger than the one before it |
| A partition of over two minutes never healed. The fault proxy kept every dial that a validator had given up on, ran out of file descriptors, and stopped accepting. The report's memory figures fell to zero at the same moment, which gave it away | the ten-minute `isolate:cash` | the proxy lets go when the caller hangs up |
| After a heal, the p99 of new deals was 5 to 7 s. Those due in the first half second were refused like the ones before them, and then waited at random among ten seconds of paced retries | `isolate:LEDGER` with the default patience | the SDK does not pace calls that were refused in the last 1.5 s of an outage |
| A workload's read of a contract that does not exist was recorded as `rejected`, which a read cannot be | 2,500 random lines of malformed, extreme and repeated calls | it reads as no such key |
