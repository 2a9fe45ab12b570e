# Features that were taken out

Commit f8f3e02b brought fixes, speed work and features together, and the round of bug fixes that followed 356aa418 adds no features. So
each feature was removed with its pages, tests and dependencies, and its field numbers were reserved. Reverting its commit brings it back.
The commits touch neighbouring lines, so revert several from the bottom of this table upwards. Rules that a feature had in format 7 must
then go into a format that has not been released.

| feature | commit | its open bugs and gaps |
| --- | --- | --- |
| [Approvers' keys](approvers.md), offline signing, and the record of enacted proposals | 6e47971b, and a183daf7 for the rest of its page | A peer [can accept a cut that replaced keys have signed](bugs/peer-accepts-cut-by-replaced-keys.md). A cut undoes a change of approvers whose certificate nobody has, while the record may still list that change. Earlier programs cannot verify a ledger that has approvers |
| [Controls on staff](controls-on-staff.md): roles, limits, makers and checkers, four eyes for files, and OIDC | 83f91550 | None was open. It changed how a trace names a delegate, from three parts to five, and the programs of 356aa418 show no delegate for such a mark |
| [Private documents](private-documents.md), with `Client.Members` | 2df415bf | Whoever can write to the store can deny service. TypeScript is six to eleven times slower than the gateway on 1 GiB |
| [The Containerfile and the Helm chart](services.md) | 51c4662a | The image was never built, and no pod was run |
| [Probes, metrics, JSON logs and a drain](services.md) for the gateway, connectors and the mirror | 9e115aa6 | None was open |
| Temporary S3 keys, and the header for a bucket's encryption | 8e7133b0 | None was open |
| `health --can-stop` | e5f33563 | None was open |
| The gateway's header `Calltree-Allowance`, and `allowance` in TypeScript | ac58026b | None was open |

The fault script `staff-and-documents.sh` needs two of these features, and left with the controls on staff.

The bug about replaced keys does not need approvers. Its two tests now replace a majority of the node keys by rotations, and fail in the same
way, so they stay as expected failures.

Two changes that came with the services stay, since each mends a fault. A key's file may be open to a group that has been given its folder,
and a connector that starts before its member has accepted a cut waits for that instead of exiting.
