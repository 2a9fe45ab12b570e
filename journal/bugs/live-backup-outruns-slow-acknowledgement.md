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
result changes. This fix also dropped the 3 s, which [was a mistake](live-backup-misses-peers-probes.md).

**Limits.** An expelled ledger is not asked, since one that is gone or lying could then prevent live backups for good. Its last batch still gets 3 s.
