# Calls probed hidden keys until governance had located raw ids

**Found by** a tester of e06120f6, in reading [the earlier fix](old-key-check-reveals-hidden-keys.md).

**How it showed.** On a contract from 93253d6 whose raw ids nobody had located, a call or a dry run with the id `LC1/approved` was rejected only if the hidden key `lc/LC1/approved` existed.

**Cause.** Until that proposal the ledger looks under the raw form of every id.

**Fix.** From format 6, such a call is refused as `conflict` whether the key exists or not, unless a signer may read it. The reason names the proposal that is missing.
At first only dry runs were refused, since they are free. But a real call costs little more, and a refusal leaves its id free.

**Cost.** From the switch until that proposal, such a contract takes no id with a mark from which it makes a hidden key. The steps for upgrading to e06120f6 already ask for the proposal,
and `propose format` names the contracts that lack it. A ledger of format 4 or 5 can enact it only after its switch.

**Under a prefix that governance has named,** an id still told whether the key that it spells exists. The ledger must either tell that, pay an old invoice twice, or refuse the id.
From format 7 it refuses, with a cause of its own, unless a signer may read the key. It is no rejection, so such a signer can then send the same id.

**Tests.** `TestADryRunProbesNoHiddenKeyWhileRawIDsAreUnlocated`, `TestACallProbesNoHiddenKeyWhileRawIDsAreUnlocated` and `TestACallProbesNoHiddenKeyAmongTheRawIDs` in `internal/ledger`.

**Format 6** would still tell, and only execution shows which key an id spells. So on a ledger in format 6 that has such prefixes, validators keep every id with a mark out of their blocks,
and take no proposal that names new prefixes. A peer's call with such an id waits for the switch, or until its root can no longer pass the answer on. That stops honest calls
with such ids between the upgrade and the switch, which the changelog says. `TestNoIDThatCouldProbeAHiddenKeyIsTakenInFormatSix` tests it.
