# A snapshot over a slow link began again and again

**Found by** a model that tested the operator's tools. It was seen once more after the first fix, and was put down to asking only three seats to vouch.

**How it showed.** An empty validator on 4 Mbit/s began a snapshot of 60 MB three times, and had none after 380 s.

**Cause.** A seat keeps a checkpoint for an asker for a minute, plus a hundred times what hashing it took, and after that for as long as the asker makes progress.
That last part was off while the seat's disk was *filling*, which means as little as having under a tenth free. Validators that share a disk, or were given
equal ones, are all in that state at once. Every source then dropped the checkpoint after one to three minutes.

We did not keep the first run's logs, so we cannot tell how full its disk was. But that very commit finished in 160 s on a roomy disk. On a filling one
it finished in 140 s when hashing was slow, and when hashing was quick it stopped at part 57 of 60 and began again. That also explains why the number of vouchers
seemed to matter: six that share their cores hash more slowly than three, and so keep the checkpoint longer.

**Fix.** A download that makes progress is ended only when the source's disk is down to its reserve.

**Cost.** A filling disk keeps an old checkpoint, and the blocks after it, for as long as such a download lasts.

**Tests.** `TestAFillingDiskEndsNoDownloadUntilItIsDownToItsReserve` and `TestAPinLapsesWithoutProgressOrWhenTheDiskIsFull`. On real processes with filling disks
and 2 Mbit/s, the state now arrives in one attempt, after 274 s.
