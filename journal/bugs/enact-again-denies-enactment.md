# `enact` denied a proposal that was in force, once an approver had been replaced

**Found by** a model that tested the operator's tools.

**How it showed.** A proposal was enacted with five approvals, one of the five validators was replaced, and `enact` was run again. It exited with 1,
and said that only four had approved. From a folder that had not seen the handover, it exited with 3, as if the ledger had rejected the proposal.

**Cause.** The command counts approvals against the present seats, and so do the validators before they put a decree in a block. The ledger would
repeat its first answer, but the decree never reaches it.

**Fix.** If the approvals were enough in an earlier epoch and are too few now, `enact` says that the proposal may have been enacted, and exits with 5,
as for any other unknown outcome. With the approval of another present validator, it gets the ledger's certified answer. When validators turn the
approvals down, it looks for handovers and counts again, so a folder that is behind gives the same answers.

**Test.** `TestGoverningInBulk` in `cli`. A ledger in format 4 now [takes only its switch](../only-new-formats-run.md).

**Failed attempts.** None. Letting such a decree into a block would give the answer without another approval. That was not tried, since validators
hold it against a leader that it proposes a decree with too few approvals.

**Cost.** A proposal that lost its fifth approval before it was ever enacted also exits with 5, where it exited with 1. The remedy is the same.
