# A cut past the records of a peer of format 5 left locks held

**Found by** a tester of format 6, before its release.

**How it showed.** A root was cut past the records of a peer in format 5. A healthy ledger of format 6 held a tree that began in the unlisted period, and never released it, even after the peer's switch.

**Cause.** That peer cannot [deny the commit](../denials.md), since it sends no proofs but those of its records, and nothing asked it again. The period also ran 30 minutes past the last record that was gone,
which only ids' dates need.

**Fix.** A tree that began over 30 s after that record is denied by the records that are left. For an earlier one, the root asks the peer as soon as that has switched to format 6. It has the proof of every unfinished commit,
in any format. `health` advises the switch.

**Cost.** Until the switch, a tree stays in doubt if it was already so for about the peer's retention of ids, which is an hour by default. Format 5 sends the same whether or not it has applied that tree, so any earlier abort could
split two healthy ledgers. That goes for `propose reconciled` too, which says nothing of the tree.

**Tests.** `TestAPeerThatSwitchesEndsTheDoubtThatItsExpiredRecordsHaveLeft` has both histories. Also `TestAPeerOfFormatFiveDeniesATreeThatBeganAfterItsExpiredRecords`, and `tools/faults/unlisted-period-leaves-holds-for-good.sh`.
