# After a power cut of all seven, a changed binary certified a block again with another result

**Found by:** a model that followed up leads about the operator's tools.

**How it showed.** A call committed with a price of 30, and the power was cut at once. All seven came back on a binary whose contract gave 31 under the
same version, and the same height got a second receipt that verified.

**Cause.** A share left the validator while the digest of its header was still unsynced, so a power cut could erase every trace of the certificate.

**Fix.** The block path neither sends nor uses a share until the engine reports its digest as synced. That includes the shares of anticipated
blocks. CometBFT's log is written from a goroutine of its own for this, since a delivery may be waiting for those very certificates.

**Tests.** `TestAPowerCutLeavesEverySignerOfACertificateItsDigest` looks at what each signer's disk would keep, at the moment when a certificate
first exists. The engines' shared suite has deliveries wait for their digests.

**Not chosen.** Refusing another binary after an unclean stop costs nothing for each block. But it misses changes outside the binary, and it
stops an upgrade that follows a crash, which is when one is often needed.

**Cost.** Each block takes one more sync on each validator, before it is certified. That is two in place of one with `simplex`.

**Distant validators** record a digest when they anticipate a block, and that record names the block. A model that read the rule again found a gap.
A lying leader could have a block abandoned and order its payload again. Two honest validators' shares of the first block then counted for the second, but their records did not.
With a power cut before they had recorded again, and a changed binary, they could sign another header. We did not reproduce the whole sequence. The record now binds any block with
the same payloads (`TestAShareOfAnAbandonedBlockIsRememberedIfItsPayloadsBecomeFinal`). That costs reading the abandoned block after a restart.
