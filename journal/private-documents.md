# Private documents

**The problem.** In a bank's trial a 3 MB PDF took 66 calls, and lay readable in the log and archive of every validator, which competitors
run. The page `documents.md` says what was built and has its timings, and the comment of package `documents` has the argument. No
ledger, validator or wire message changed, so the standard mix runs none of this code, and was not timed for it.

The options below were weighed by reasoning. Only the chosen ones were built.

## Where a member's encryption key comes from

| option | why not, or why |
| --- | --- |
| convert the Ed25519 signing key | An HSM signs and will not decrypt, and P-256 needs another scheme. Destroying a retired signing key would lose its documents. |
| derive it from a signature | ECDSA's signatures differ each time, and whoever can ask the HSM for one signature has the key for good. |
| a record on the ledger | It needs a new query, a rule of format 7, and its own story for cuts, since a lost block could bring a stolen key back. |
| **a card in the store, signed by the member's key** | It works with any signer and in format 6. Theft, removal and cuts are already handled for signing keys, and the card ends with its key. |

The card's weak point is that the store can bring an old one back. Numbers on cards do not help a sender who has no memory. So a signing key
has one document key for good, and a stolen document key is replaced by replacing the signing key. That takes a round of governance, for
something rare. Staff have no document keys of their own, since a clerk who left would keep one: a gateway holds the member's.

## How a sender learns the signing key

The first plan was to use `describe`, which takes what three of seven validators report alike. But two liars and one honest validator that is
behind can agree on a key that was stolen. `Client.Members` therefore has a block certified first, and counts only reports from that height
on. It also compares times, because a validator that has missed a cut may be higher in the lost blocks. With those comparisons taken out,
both cases of `TestLiarsAndALaggardCannotBringBackAReplacedKey` fail.

## What the reference commits to

- A digest of the plain file lets a validator confirm a guess, and an invoice from a template has few unknowns. It also outlives erasure.
- One age file for all readers changes whenever a reader is added, and the storage package writes an object whole, up to 256 MiB.
- A digest of the whole is checked only at the end, when a gateway has already sent the bytes.

So a document has a key of its own and parts of 4 MiB, and the reference covers a manifest of the encrypted parts. The manifest is lines of a
fixed form and not JSON, because parsers differ on a name that is given twice, and an author could then show Go one content and TypeScript
another. The price is that a plain copy cannot be tied to its reference once the stored objects are gone.

The keys were first X25519. The TypeScript library marks those as deprecated for want of post-quantum secrecy, and a stored format is hard
to change, so they became age's hybrid kind before the first commit.

## What went wrong on the way

- On a ledger that was closed after a cut, `put` ended as "not known", although it had stored nothing. It is now refused.
- The gateway's `submit` answered a missing document with a body that its description did not allow for that status.

## Left open

TypeScript is six to eleven times slower than the gateway on 1 GiB. Its age library has no hook for Node's own ChaCha20. Whoever can write to
the store can deny service, and nothing here copies a document to a second store.

## Keys that the group may read

Kubernetes gives a volume to a pod by opening every file on it to the pod's group, and a validator then refused its own keys. Files are still
made with the mode 600.

| a group may have access | why not, or why |
| --- | --- |
| always | This was the first rule. A key that is copied under the umask 027 or 007 gets its owner's primary group, which on many machines is `users`, `staff` or `Domain Users`. All of those could then read it, or put a gateway's token of their own in its place, and b4049aa6 had refused that. |
| unless it is the process's primary one | That fails the common pod whose two groups are the same. |
| if it has no other member | A directory service does not list those, and Node.js has no way to ask. |
| for reading only | Kubernetes adds the group's write bit on a volume that is not read-only. |
| **if it is root's, or the folder has been given to it** | Kubernetes also sets the folders' set-group-ID bit, which no umask does. A secret that is mounted by `subPath` has no such folder and is refused. A key in a folder that an administrator has given to `users` is still taken. |

## What a delegate may fetch

A gateway first gave any live token any of its member's documents whose reference it knew, and let it share them with any member. So a
clerk who could only pay could send a competitor an invoice. A document belongs to no contract, so a scope must name documents as such. The
other design, which asks for a readable record that has the reference, fails for a clerk who can write a reference into a record, and for a
checker who has only a draft.
