# Revocations are final

**A revocation voids every proposal about its subject that was made before it. A cut or a switch of format voids every proposal.**

An approved proposal is a bearer token, and a ledger does not know which ones exist. So it cannot cancel one by name. It can only make the state that they were made against a past one.

## Eras

The count of proposals and the epoch both come round again after a cut. A proposal of format 6 therefore names a digest of the latest cut's header and the format.
The digest is empty until a ledger's first cut or switch, so a ledger that was founded in format 6 reads proposals as before.

| option | why not |
| --- | --- |
| Name the cut's number | Rival cuts share it, and so does a cut that follows a lost one |
| Demand an expiry, and add nothing | It ends the numbered proposals of format 4, but not an open one from a lost epoch |
| Have a cut raise the count by a large step | A second cut that loses the first would choose the same count |

## Nothing to revoke

A removal of someone who is absent counts. `propose` sends a revocation to every named ledger if any of them has something to revoke.
If none has, it fails as before, since a mistyped name must not pass for a removal, and says that `--void` proposes it all the same.

## Format 4

Its proposals have no room to name the one before them, and its rules are frozen, so a series cannot be made safe. `propose` writes the first change, and lists the others in a file.
`enact` then exits with 1 and names them, so a script that removes two members does not succeed with one left. Refusing the round outright was simpler, but a new ledger's
registration of the others would then have had no command. Having `approve` wait for each number would have needed a connection, which approvers need not have.

A series that an earlier release wrote, and a quorum approved, stays valid while its ledger is in format 4. `enact` stops at its first refusal, but its files can be enacted one by one.
