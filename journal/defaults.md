# Defaults

Every warning, caveat and safety option in the docs was reread with one question: can the default give a wrong result, lose
data, or show one ledger's or institution's business to another? The fixes are in [bugs/ledger.md](bugs/ledger.md) and
[starlark-guard.md](starlark-guard.md).

## Fixed

| caveat | what the default did | now |
| --- | --- | --- |
| a ledger hears only from ledgers that it has registered | one that joined later kept holds for a root that had not registered it | it holds nothing for such a root |
| a `conflict` names a key | it could be another tree's key | it is the tree's own |
| `ForwardWith` joins two objects | the last ledger could overwrite a field in the client's eyes | the tree fails |
| `unavailable` names the missing ledger | after a stall it named healthy ones, and clients waited for those | it names the one that stalled |
| `--receipt FILE` keeps the proof | it overwrote the file, which may have held the last proof of another deal | it adds a line |
| an id cannot commit twice | a call that ended as not known was to be sent again, with no word of when that stops being safe | the error gives the time |
| members are known by name on every ledger | a joining ledger could give an existing name to another key | the commands that register one refuse that. The ledger itself does not check |
| Starlark contracts are bounded, and exact | two builtins could take gigabytes, and `range` could be wrong | paid for, or refused |

## Safe as they are

| default | why |
| --- | --- |
| a method allows nobody; only auditors read a key | closed until the contract opens it. A read rule that fails allows nothing |
| reads in a contract take locks | `Peek` must be asked for by name |
| arguments are strict | a missing, repeated or mistyped one is rejected, not taken for zero |
| `Do`, `call` and the command line wait for *applied* | a read that follows shows the deal |
| a call's id is a new UUID | it cannot collide. The SDK keeps it through its own retries |
| no profile is the default, and a folder with several keys needs `--as` | nothing is signed for the wrong network or member by accident |
| `prepare --out`, `member init` and `validator restore` overwrite nothing | a signed draft, a key or a state is not lost to a slip |
| `propose limits` keeps the limits that it does not name | raising one does not shorten the retention of ids |
| `propose member` without `--auditor` takes the role away | it errs towards seeing less |
| no admin listener; the explorer is on loopback, behind a secret | neither is open unless asked for |
| validators listen on every interface | peers need a pinned key, and clients a member's signature for all but health and handovers |
| a cursor older than the archive is `pruned` | history is dropped only under a [retention](history.md), and never skipped in silence |
| a rolled-back ledger stops | nothing overrides that |
| a devnet's keys are throwaway, and it is on loopback | `--host` must be given |

## Bounded, but not removed

| caveat | why it stays |
| --- | --- |
| an id is forgotten an hour after its call expires, and the same call signed afresh is then a new one | ids cannot be kept for ever at thousands a second. The same signed call never runs twice |
| a dry run's listed holds travel in its trace, so other ledgers of the tree, and the root's auditors, see those keys and amounts | they are only what every signer may read, and only when the signers ask for a dry run. Hiding them needs encryption to the signers, whose keys may only sign |
| a called ledger sees the tree's id and signers, the names of the methods above it, and any fields that are forwarded | the contract's author chooses to forward. Arguments and state of other segments do not travel |
| a failure's reason is seen by the signers and the root, and may name a key | it is a key that their own call touched |
| `CalledBy` believes another ledger about signers and arguments | it is what the rule means, and nobody is allowed without it |
| `Put` by an old version drops fields that a newer one added to the record | only while versions overlap. Refusing unknown fields would forbid ever removing one |
| a kept key of a retired validator is still a vote | a leaver that is down cannot erase it. Checkpoints end the risk for a client |
| Go contracts are trusted | they are compiled in by the operators themselves |

## Limits at 10,000 deals a second over slow links

On 397c831, four sites without London filled the cap of 1,900 locks. We expected to have to shorten a financing's hold on its cargo. But that is four hops, three until the root has its result and one for the commit,
and the scenario fixes each of them. The cap was only filled because hops took too long, and because a change of tariff added five more to some holds.

`go test ./internal/scenario/inmemory -v -duration 40s -hop-ms N` runs the standard mix under the default limits, with one block for each hop:

| a hop; a deal | most locks of a root | most steps in a block | refused for a limit |
| --- | --- | --- | --- |
| 120 ms; 0.84 s | 602 | 664,000 | none |
| 170 ms; 1.2 s | 720 | 904,000 | none |
| 250 ms; 1.75 s | 1,263 | 1,336,000 | none |
| 340 ms; 2.4 s | 1,756 | 1,819,000 | none |
| 480 ms; 3.4 s | 1,900 | 2,000,000, which is all that there are | financings |

So no default was changed. Two things remain. `hot-row` stalls every financing behind an exact read of the pool, and fills the cap at 170 ms. And a busy member's lane counts as heavy at this rate, so its sales run at the
end of their block. A younger second sale of the same cargo then gets the lock and is wounded, which costs 0.05% of calls a retry at 170 ms.
