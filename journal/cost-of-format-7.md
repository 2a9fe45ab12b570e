# What failing closed costs

Three alternating runs of each commit, on one quiet 32-core machine. The standard mix ran at 3,000 deals a second for 30 s, with fresh seeds. Every audit passed, and no deal was refused.
The idle figure is the CPU of a devnet's 42 validators over 25 s.

| | b4049aa6 | f453c758 |
| --- | --- | --- |
| CPU for a deal, ms | 5.83, 5.55, 6.24 | 5.33, 6.05, 6.30 |
| p99, ms | 400, 242, 222 | 251, 222, 225 |
| idle, cores | 0.37, 0.36, 0.35 | 0.32, 0.36, 0.35 |

The medians differ by 4% of CPU under load, which is well inside the spread of the runs. The rules were not timed one by one.
