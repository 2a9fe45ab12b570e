# Keys for staff and programs

## The problem

A clerk had to be a full member that no contract connected with its bank, or hold the bank's one key. The gateway's one token could do all that the member could.

## The rule

A **delegate** is a key with a name, root methods (`cash/bank.transfer` or `cash/bank.*`), prefixes to read, an expiry, and perhaps the demand for a second key. Each ledger keeps its own list, of at most 256 for a member.

1. **Changes.** The member's own key adds or revokes by a query that may write, as the inbox does. A leader may order a query again, so every change only moves forward: a key's scope
   never changes, its expiry only grows, and a revoked key is noted in the store for good, even if it was never added. Changes wait in no lane and have a queue of their own at the door,
   so a stolen key cannot crowd out its revocation. A member may make 16 in a block.
2. **Calls.** The root looks for a delegate only when a key is not the member's own. It checks the method, the expiry and the second key. A call that fails gets no outcome, as under any wrong key.
   The second signature rides inside the first, and is exactly a draft's signature, so either of the two can submit and retry. One key is enough to rehearse or to withdraw. No delegate can reconcile.
3. **Trees** carry their actors (member, name, key). Each participant demands that it knows each of those keys itself, and otherwise has the tree *refused*, so the id is kept. No such tree is sent
   to a ledger of format 4: it is refused, naming that ledger. Every ledger checks the actors again whenever a segment goes on, and the root just before it commits. A participant that has voted obeys the root. Contracts see only the member. The outcome has the actors.
4. **Reads** need both the contract's rule for the member and the key's prefixes: values, listings, heads, postings, and a dry run's holds and judged balances on every ledger. A call (status, history, inbox,
   the standing of a reused id) is seen by a key that may call its method or read its whole contract. An event is seen by a key that may read its whole contract. An auditor's delegate gets exports, holds and
   everyone's history only if it may read the whole ledger. One type, `delegation.Scope`, answers all of this, in the ledger and in the API. Streams check it again before each page.
5. **Ends.** A delegate is deleted when the key that granted it stops being the member's: replaced, retired, barred or removed. During a change of key, adding it again with the new key carries it over.
6. **Cuts.** A grant names the ledger's branch, and counts only on that. So **every cut suspends every delegate of that ledger**, and no old signed `add` can be replayed. They stay listed as suspended until
   the member renews them by name. The command first asks every ledger whether that key was revoked.
7. **The gateway** holds delegates' keys, with one token for each. It has no scopes of its own to get wrong, and need not hold the member's key.

State: two keys of the store for each delegate and one for each revocation, which the member's lane pays for, and a copy-on-write map in memory that views share. Changes happen only between a block's calls and its queued jobs, so trials need no turn.

## What is promised, and what liars can still do

- Once a root has certified a revocation, no call that the key signed commits there. Once a participant has, it runs no more of such a tree.
- A validator or observer that has not executed that block still serves the earlier history to the key. A lying one can show anything to anyone, as before.
- A wholly faulty root can claim any member's own key, as before, so participants do not check the root's method.
- Delegates share the member's ids, lanes and quota of drafts. One can use up an id, and learn that an id is in use. Every delegate sees a split, which names no method.
- Co-signers all sign the same digest, so one key under two names could have its signature moved between them. A ledger therefore refuses a key that is a member's own, or was ever another
  member's delegate there. Whoever learns a public key before it is added can thus spoil it. Governance can still admit a member under a delegate's key, as it can admit two under one.

## Options

| option | why not |
| --- | --- |
| a certificate that travels with each call | a second signature check for every call, no cap and no list, and revocation needs state anyway |
| a built-in contract, with one tree over all ledgers | a revocation would fail whenever any ledger is down |
| only the root knows delegates | a ledger could not shut out a stolen key by itself |
| peers send their revocations after a cut, as for members' keys | misses a revocation that only the lost blocks had, and any bounded list can be flushed |
| suspend only after a cut that admits a loss | a whole cut can lose a block whose surviving signers all lie |
| scopes that can be narrowed | a replay or a cut could widen them again. A new key does the same job |
| scopes checked by the gateway | a second implementation, receipts would not show who acted, and the gateway would hold the full key |
| a list of second signatures in the envelope | its field would have to follow the nonce, which is appended last, and drafts and the inbox would each need another |
| a digest that names the signer's place | every signer would have to know whether its key is a delegate's. Now a program only swaps the key |

## What a second reading and the tests found

The review asked for tests of shared keys, of revocations across a cut, and of a committed id that a revoked key sends again, which ends as unknown and never as refused. It led to the rule of
one name for a key, and to `ledger/port.witness`.

| finding | change |
| --- | --- |
| A query does not name its key. A liar with a clerk's key could sign the member's own query, and pass off a shorter inbox or list as the member's | a delegate's answer is named by its key and then the digest. The key comes first, since earlier SDKs read only 32 bytes |
| To call a status outside the scope "unknown" would be a false answer | the query is turned down |
| The simulator had a segment wait for its turn, run after its ledger's revocation, and vote | each run of a segment checks the actors |
| The first mend was a check just before the vote. It cancelled waits after the block's last settling, and a replica that restarts counted other steps in 2 of 1,600 seeds | the check moved into the segment. 2,000 seeds then passed |
| `batch` took `member/name` for a member, and claims a prefix by a method that no scope names | any key that may call on a ledger may leave such a mark |

Six checks were taken out one at a time, and a test failed for five. The root's last check was hidden by that of the segment, so its test now forwards.

## Cost

`BenchmarkExecuteDeal`, five alternating runs on 32 cores: 87 µs a deal (80 to 104) at 19761cf1, and 89 (80 to 99) at 61f7f0cc. Both make 139 allocations, and send and certify the same bytes.
Larger structs take 30 bytes more of 18,500.

Medians in ms on a shared machine, with one ledger of seven validators on four cores. The second figure is with 246 delegates, nearly all of 3.5 KB.

| | add | revoke | list | a call by the member's key | a call by a delegate |
| --- | --- | --- | --- | --- | --- |
| command line | 70, 75 | 67, 69 | 49, 108 | 54, 51 | 42, 44 |
| gateway, which is on the Go SDK | 41, 44 | 43, 42 | 21, 49 | 21, 22 | 22, 22 |
| TypeScript | 39, 43 | 49, 33 | 40, 70 | 45, 45 | 45, 37 |

Adding 245 at once took 1.8 s. A batch of 10,000 took 1.0 and 1.4 s under the member's key, and 1.4 s twice under a delegate's. The history of 40,000 calls took 1.0 s against 1.3 s,
since a validator decodes each entry to judge it for a key that may not read the whole ledger.

## Where a receipt names its actors

They were first a field of the outcome. But 397c831's SDKs refuse a statement with a new field, so one bank's clerk could have stopped the history of every counterparty and auditor that had not upgraded.
Leaving such outcomes out of those histories, as is done for timers' firings, would have hidden deals that they had signed. So the root writes the actors as the first span of the trace.
