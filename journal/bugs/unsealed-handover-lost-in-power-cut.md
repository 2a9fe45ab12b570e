# A power cut erased a certified handover, and five of the new seats could not go on

**Found by** a model that recorded clients' requests under faults.

**How it showed.** Two seats were down, and a newcomer crashed after asking for a third, so the handover was certified and could not be sealed. The five
lost power. Two came back, with the newcomer and the first two. Nothing committed until a fifth seat of the old set returned.

**Cause.** The certificates before a handover were synced, but its own was not until the checkpoint that follows its seal. Only five of the old set could make it again.

**Fix.** A validator syncs its archive as soon as it has published a handover. A first attempt made later blocks wait for that sync.
Two tests that hold up the archive's syncs after a handover then saw no commit, so the sync now runs beside them.

**Cost.** Two more syncs for each handover. Until a validator that stays up has synced the certificate, the ledger still needs five of the old set. The manual says so.

**Test.** `TestFiveOfTheNewSetSealACertifiedHandover`, after a power cut.
