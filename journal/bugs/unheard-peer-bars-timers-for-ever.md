# After a cut without some peer, calls could never set timers again

**Found by** a reviewer of 356aa418's checks. 83352fa4 had let the clients of the search of cuts give up such a call.

**Cause.** A call with an undated id may repeat one whose timer has fired on the unheard peer, so it is refused. Only hearing that peer ended this, and
timers in doubt stayed until their contract acted.

**Fix.** `propose timers --unheard PEER` is the operators' word that no such call will be repeated, and `--fired` and `--unfired` decide the timers in
doubt. The search's operators enact the first, and its clients give up nothing. Ending the refusal with `propose reconciled` would be simpler, but members
look there for their calls, and a call that only sets a timer never reaches the peer.

**Cost.** One more proposal. A wrong word fires a timer twice.

**Tests.** `TestOperatorsCanEndTheDoubtsThatAnUnheardPeerLeaves`, and `TestTimersPortsAndDelegatesHoldAmongHazards`, where 8 of 24 seeds fail without the proposal.
