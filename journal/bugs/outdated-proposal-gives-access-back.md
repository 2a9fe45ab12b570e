# An outdated proposal gave access back

**Found by** a tester of e06120f6, in four ways. Anyone who has an approved file can enact it.

| how it showed | cause | fix |
| --- | --- | --- |
| An old round of new keys restored one that had been stolen and replaced | For format 4, `propose` numbered a round's changes N, N+1 and so on. Another proposal took N, and so made N+1 valid | No proposal is given a future number. After a cut or a switch, format 6 refuses any that was, and validators of format 5 keep it out of their blocks |
| A removed member admitted itself on a ledger that had been down | A ledger without the member got no removal and would have refused one, so the subject never changed | A revocation goes to every named ledger, and counts where there is nothing to revoke |
| A dismissed observer took a seat | A rotation's only subject was the set of validators | Seats and observers conflict by name and by node key. A dismissal, or a change of keys, calls off a seat that waits |
| A proposal from lost blocks admitted a barred key | A cut puts back the count and the epoch, by which staleness was told | A proposal names its [era](../revocations.md), a digest of the latest cut and the format |

The last three need format 6.

**Cost.** A ledger of format 4 needs a round of approvals for each change. A ledger that has switched to format 6, or has been cut in it, takes proposals only from this release's command.
A seat for a new observer can be proposed only once that observer is admitted.

**Tests.** `TestNoEarlierApprovalGivesAccessBack` searches random histories of approvals, revocations, switches and cuts; `-revocations` sets how many.
`TestASeatIsVoidOnceItsObserverHasLostItsPlaceOrItsKeys`, `TestTheSwitchVoidsAProposalWhoseNumberComesRoundAfterIt`, `TestGoverningInBulk` and `TestGoverningSeveralLedgers/revoking` have the cases.
