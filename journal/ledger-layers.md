# The ledger's layers

With the rules of cuts, one type `Ledger` had 644 methods, and ordinary code called into the code of cuts and back. `internal/ledger/layers.go` divides them among types that embed only those beneath them, so the compiler refuses a call upwards. A test of conventions allows no type more than 80 methods.

The methods were placed by file, and a walk of the call graph listed each call that then went upwards. Four new types removed those calls without a callback.

| type | why it is there |
| --- | --- |
| `losses` | Ids, contracts, members and peers all ask what a cut has closed, stopped, barred or left unlisted. It sends nothing. |
| `presences` | A root that runs a tree again starts a segment from within a failure. So the records of trees and segments lie beneath `trees`. |
| `revocations` | Activating a contract, beginning an epoch and barring a key all note the grants that have gone, and listing those needs members, seats and contracts at once. |
| `peerLosses` | `levelling` had 97 methods. The 41 that only keep or read notes of one peer are also needed by `ids` and `trees`. |

A package for cuts was not tried, since that code has 67 entry points. The layers restrict only calls: each can still write to `shared`, and `Ledger` reaches every method.
