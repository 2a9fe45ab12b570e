# The run for separate hosts could not pass

**Found by** the tester of the last recorded check. Both faults are of the tools, and e06120f6 has them too.

| how it showed | cause | fix |
| --- | --- | --- |
| Over 5,000 violations in each run | `tools/consortium.sh` founded the contracts at version 1, and the checker expects the keys of version 2 | It founds version 2 |
| A run ended after three faults, unjudged | `hosts.sh` took a process for dead once its first thread was, while the others still had its lock and ports | It looks at every thread |

With both fixes, the same seeds gave no violation on either engine, in 44 faults each. `TestConsortiumScriptSpreadsValidatorsAndLeaders` checks the version.
