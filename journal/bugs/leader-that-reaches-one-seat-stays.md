# A leader that reached only one seat of another ledger kept the lead

**Found by** a tester of [the fix](leader-cut-off-from-ledgers-stays.md), on real processes with a firewall rule.

**How it showed.** The leader reached only the last of the other ledger's seven seats. It stayed with no warning, and a deal took 1.3 s in place of 0.25 s.

**Cause.** It takes f + 1 seats to tell a validator who leads their ledger. One that heard fewer knew no leader, or a former one, and took the seats that answered for carriers.

**Fix.** A seat is no carrier if it is none by the leader that it names itself. A validator that is bypassed asks every seat, so it learns when one that it reaches has become a carrier.

**Cost.** While it is bypassed, a validator sends two small messages a second to each seat, in place of f + 1 of them. If the only seat that it reaches lies that it carries, the leader can still stay.

**Test.** `TestALeaderThatReachesTooFewSeatsToLearnWhoLeadsResigns` fails without the fix.
