# A live backup outran a slow acknowledgement

**Found by** a model that tested backups.

**How it showed.** A ledger with slow disks had two validators frozen just as a peer enacted `propose ledger`. A backup of one of its running validators
verified, but the ledger that was restored from it stopped as rolled back.

**Cause.** The backup allowed a fixed 3 s for the peer's batch to arrive and be acknowledged. The roll call that followed needs no new block, so it passed
while the batch was still waiting for one. The acknowledgement came after the backup, and the peer held a certificate of that block.

**Fix.** The roll is also called on every peer. Its validators say how many batches they have sealed for this ledger, and the backup waits until it has consumed
as many as five of them say. Any five include an honest signer of each certified batch. A validator whose ledger has not registered this one counts if it
says so on a connection that was begun after the roll was called. Without those answers, the backup is refused, and the message names the ledger.

**Tests.** `TestALiveBackupWaitsForAPeersBatchThatIsSlowToArrive` ended as rolled back before the fix, and so did real processes whose validators were frozen in turn for 7 s.
`internal/validator/blockpath/roll_test.go` covers old answers, liars, and peers that are silent, expelled or have not registered the ledger.

**Cost.** A running validator gives no backup while another ledger is down or out of touch. A stopped one still does. The relay has one new message, and no block's
result changes. A backup no longer waits 3 s when there is nothing to wait for.

**Limits.** An expelled ledger is not asked, since one that is gone or lying could then prevent live backups for good. Its last batch still gets 3 s.

**What that missed.** Under the race detector, `TestALedgerComesBackFromALiveBackupThatFollowsAPeersProposal` then ended as rolled back in 6 of 12 runs. A ledger that has just been
registered may not be running. Until the proposer suspects it, which takes about 3 s, the proposer probes its other peers, and they acknowledge each probe. The fixed wait had
covered those batches, and the roll was answered before them. Now a validator that awaits the first word of an unsuspected peer answers no peer's roll, and gives no backup yet.
The test now waits for the probes before it restores, and `TestALedgerComesBackFromALiveBackupThatFollowsItsOwnProposal` does the same for the proposer.
