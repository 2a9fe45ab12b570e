# A peer that registered a ledger's later validators could never accept its cut

**Found by** a model that tested real processes.

**How it showed.** A ledger had a cut and then a rotation. A peer that let it back, or that joined later, was refused the cut, and the two could not deal.

**Cause.** A registration names the newest validators, and a cut below the known epoch was always refused.

**Fix.** `propose cut` adds the handovers that lead from the cut to the registered set, and the ledger keeps that set. It also takes a ledger's name, since the
file may be long gone.

**Cost.** None. The peer needs format 6.

**Tests.** `TestAPeerThatRegisteredLaterValidatorsCanAcceptTheCutBeforeThem`.
