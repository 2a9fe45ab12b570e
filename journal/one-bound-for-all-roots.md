# One bound for all roots' trees

**The problem.** `bytes_per_root` allowed 128 MiB for each root, with no total. Six roots took a ledger's validators to 2 GiB, and since a replay
brings the same trees back, no restart helped. The bound must be the same on every validator, so it cannot come from a machine's own memory.

| option | why not, or why |
| --- | --- |
| One total, first come first served | A cut-off root would keep it all, and have every other root refused for as long as it is away |
| Equal parts of one total | With twelve ledgers the busiest root would have 17 MiB, while the other eleven parts stood empty |
| Park waiting trees on the disk | A parked tree's holds stay in memory, so that only moves the checkpoint's copy |
| A share for each root, and a pool beside the shares | Chosen. A lone busy root has its 128 MiB as before, and no root can touch another's share |

Only the last was built. The others were set aside by reasoning. The total follows from `bytes_per_root`, so there is no new limit to govern.

**A wrong first idea.** It was to lower each root's cap as the pool emptied, and to keep the twentieth beyond that cap for light members. One
root's twentieth then lowers another's cap below what that one has already, and its light members are refused. So light members have an
allowance of their own, which follows from the share alone.

**What was measured.** Four validators of one ledger had the heap limit of 768 MiB and the cache of 256 MiB that they choose under 1.25 GiB. All
processes shared four cores. No cgroup was used: these are peaks of anonymous memory, from one run each, with a small state.

| load | 356aa418 | now |
| --- | --- | --- |
| six roots, with deals of 480 kB | 2,048 MiB, from its tester | 669 to 726 MiB |
| four roots, with 759,000 small inserts, a restart and an `in-doubt` | not run | 896 to 1,010 MiB |

Small holds are the worst case, since one counts for about 270 bytes and takes two to three times that. Counting them in full would cut what one
root of the standard mix may have in flight, so the count stayed. Making a hold smaller is the way to more margin.

**What is outside the total.** Streams are bounded for each peer, and open orders for each port. Neither has a total over all peers or ports.
