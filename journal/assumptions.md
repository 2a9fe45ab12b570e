# Assumptions and defaults, checked by a second reader

This was a reading of the code against the docs and against the libraries' source, at the versions in `go.mod`. Tests
were run only for what it changed. It did not cover the Simplex replica, the relay, the mesh or snapshots.

## Faults found and fixed

| fault | fix | test |
| --- | --- | --- |
| **One liar could make an id commit twice.** A client signs a call afresh, with a later expiry. The liar answers with the true, old outcome, and keeps the call. The ledger never sees the later expiry, forgets the id, and then runs the call. With the defaults, a repeat 60 to 90 minutes after the first would do. An old rejection could be shown in the same way, at any later time in the epoch | An outcome states the latest expiry that the ledger has seen for its id. Both SDKs and the API pass over one that is before the call's | `TestAnOldOutcomeDoesNotAnswerACallThatExpiresLater`, which fails without the fix; `TestAnOutcomeStatesAnExpiryThatTheLedgerOutlasts`; `flight.test.ts` |
| A dry run listed the holds that its submitter may read, but every signer sees the outcome | It lists a hold only if every signer is a member of that ledger and may read the key | `TestADryRunShowsOnlyHoldsThatEverySignerMayRead` |
| Anyone could keep all 1,024 requests by never sending a body, since Connect and `net/http` set no deadline on one; or keep all 4,096 connections | When either runs out, a connection that has never carried a member's signature is closed | `gate_test.go`, `TestASignedRequestKeepsItsPlaceAmongStrangers` |
| gRPC and gRPC-Web were promised and untested | They work, with Connect's own client | `TestGRPCAndGRPCWeb` |
| blst is built for processors with ADX unless told otherwise, so a release would crash on older ones | `make release` builds it portable | `internal/protocol/certify` passes when so built; no such processor was tried |

Checking an outcome's age against the client's clock would have needed no new field. But the client does not know the
ledger's retention, and safety would then rest on a clock.

## Libraries

| library | what the code assumes | found |
| --- | --- | --- |
| gnark-crypto | Decompressing takes trailing bytes, uncompressed points and infinity, and its pairing takes any point. It does not promise constant time | Lengths are exact, infinity is refused for keys, their sums and signatures, and subgroups are checked before any pairing. Shares are added unchecked, but their sum is checked. A test compares every verdict with blst's, and only blst sees a secret |
| curve25519-voi | A signature has one verdict alone and in any batch | The batch and its fallback are both cofactored. A key that cannot be expanded fails only its own entry. An empty batch returns no verdicts. Blinding comes from `crypto/rand` |
| Pebble | What is called synced is synced | Checkpoints are one synced batch. A table for ingestion is synced when it is finished. `ApplyNoSyncWait` is always followed by `SyncWait`. `WriteRecord` writes through to the archive's buffer, which is then flushed. Values are copied out of iterators |
| Pebble | Damage is reported | **Not in the manifest**, which it reads as far as the first bad record (`version_set.go`); `internal/validator/store/chain.go` now detects that. Its files and folder are readable by anyone, so the folder is now made first, for its owner alone. An iterator's `Close` returns a failure to read a value. `renameio` syncs a file and not its folder, which the archive now does |
| CometBFT | It can run without its own log | The signer syncs each vote and its lock before sending. A panic in the state machine is only logged, under the text that the observer looks for. Signatures follow ZIP-215. Two private fields and that text must be rechecked at any upgrade |
| Connect | Messages are bounded, and nothing is decompressed | Both sides set a limit and remove gzip, and the limit covers error bodies too. Two mismatches, fixed: it read an oversized unary request to its end before refusing it, and its JSON codecs built every element of a swarm. An oversized message in a session is still skipped, not kept |
| `net/http` | A write to a client that has stopped reading ends | It does not: `WriteByteTimeout` covers the socket, and not HTTP/2's flow control. Writes now count against a limit on unread bytes, and an export's have a timer |
| Starlark | It is deterministic and bounded | String hashes are seeded for each process, but dicts iterate in order of insertion and the meter does not count probes. Spelling hints sort their candidates. No message prints an address. The parser stops at 1,000 levels. Reading the builtins against their prices found [three gaps](starlark-guard.md) |
| renameio | A file that it has written is on the disk | It syncs the file but not the folder, and stages it in the system's temporary folder if it can. A backup is now staged beside its target, and the folder is synced |
| systemd | `Restart=on-failure` brings a validator back | After ten failed starts it refused even `systemctl start`. The unit now sets no limit |
| Prometheus | `rate` suits a height | A restart lowers a height to its checkpoint, which `rate` takes for a reset. The dashboard uses `deriv` |

## Defaults

[defaults.md](defaults.md) has the verdict on each caveat in the docs.

Data folders, keys, backups, drafts and receipts are readable only by their owner. No admin listener is opened unless it
is named. A method allows nobody, and a key is readable only by auditors, unless the contract says otherwise. Replacing an
auditor's key without `--auditor` takes the role away. `propose` and `approve` both refuse a Go contract version that their
binary lacks, so five operators would have to sign a mistyped one with other tools; only the first has a test.

## A rejection that was not final

A call whose signer was not yet a member was rejected on three validators' word. A liar among them could keep it, and
submit it once the signer had been admitted. A client that took a new id meanwhile would pay twice. Both SDKs now report
such a call as not known, with the cause.

## Still weak, most serious first

1. A root ledger with five liars can commit a tree at one holder and abort it at another, or commit a dry run or a
   method that failed halfway. Holders do not check. This is outside the fault model, and the guarantees now say it.
2. A stranger can make a validator check signatures, and whoever has seen a member's calls can replay them into its share.
3. Names are trusted across ledgers. A joining ledger's plan cannot give a founding member's name to another key, but its
   governance can later, and members admitted after the founding are not compared.
4. Starlark's error texts and Go's Unicode tables reach outcomes. A binary in which they differ stops when it disagrees.
5. A dry run's listed holds travel in its trace, so validators on the way back to the root, and its auditors, see them.

## Checks that their authors had changed

| check | verdict |
| --- | --- |
| simulator: a lease may be 1,050 ms late, not 1,000 | Right. It is the lead's slack and one sweep, both limits of the protocol |
| simulator: silence counts from the last acknowledgement | Right, but it took the ledger's own word for that. An acknowledgement must now be of a batch that the peer has received |
| simulator: the stand-in gives up on an old epoch | Right, but after 2 s, where a real validator takes 3 to 6 s. It now waits 6 s |
| simulator: 400 ms more to release a hold | Right only for a real engine, but it was given to every world, and widened the check of seniority too. Worlds without one have the old bound again |
| mesh: the new validator starts after the old one is shown to be believed | Right. Links now stand ready, so the old order was a race. Every assertion is kept |
| cli: stranded holds under open-loop load | Right. Every assertion is kept, and one added. Its first call is there for a metric, and the test fails without it only on that |
| cli: a reused id | Strict as it stands: the rejection, its reason, and one payment in the balances. No earlier form is in the history |
| cli: `trace` omits `wallet.pay`, not `wallet` | Weaker, since it allowed `wallet.receive`. It now looks for both ledgers' contracts |

Seeds 1 to 15,000 pass with the stricter simulator. `TestAnOldRefusalDoesNotEndALaterAttempt` now gives both submissions one
expiry, or the new rule would hide what it tests. The SDK's `Conn.Close` ties every socket, and every dial, to one context,
so a cancelled request leaves none open.

## Ordering, certificates and links

A later reading covered both engines, the notary, `certify`, `merkle` and the mesh. The engines' faults are in
[bugs/simplex.md](bugs/simplex.md) and [bugs/cometbft.md](bugs/cometbft.md).

| fault | fix | test |
| --- | --- | --- |
| **One ledger could crash all the others.** Nobody checked the set that a handover names, and the relay indexes its seats and keys. Five of its validators could certify a set with none | `certify.Follow` checks the set | `TestUnsoundSetIsRefusedEvenFromAQuorum` |
| The notary answered a question of a few bytes with 128 certificates, as often as it was asked | One answer for each peer in 20 ms | `TestLiarGetsFewAnswers` |
| A guest counted towards the three who say that a certificate is gone | Only seats count | `TestThreeMustSayThatACertificateIsGone` |

In CometBFT's `consensus/state.go`, the step guards let it sign one prevote and one precommit a round without its own
signer's check, a resumed step makes it ignore the timeout of round 0, it sets a lock before it signs the precommit, and a
peer can open only two future rounds. For blst and curve25519-voi, our calls were read again against the table above, and
their source was not.

Not fixed: a ledger whose quorum lies can hand over to a set that lists another ledger's node keys. The mesh knows a key under
one ledger only, so that can cut a third ledger off from the rightful one. It reveals and forges nothing.
