# A revoked key came back, or was never revoked

**Found by** testers of 356aa418.

**How it showed.** `delegate renew` brought back a key that one ledger had revoked, if another had missed that, or had lost it in a cut while the first was silent for 5 s.
`delegate revoke` exited with 0 from a folder that lacked a later ledger, where the key went on paying. The SDKs' methods for adding a key asked no other ledger at all.

**Cause.** Silence counted as "not revoked", `renew` asked only about suspended keys, and the folder's ledgers were taken for all of them.

**Fix.** One rule, in `client/every_ledger.go` and `roll.ts`: work on keys is whole only when every ledger has answered, has been expelled, or has been passed over by name.
Each ledger that answers is asked which others it has registered. In Go, a grant can be sent only through the `ClearedKey` that this check returns. An expulsion counts only if
the ledgers that report it are no fewer than the silent ones, since one faulty ledger could otherwise make a revocation succeed that no other had heard.

**Cost.** No key can be added or renewed while a ledger is down, unless it is named with `--without`. Adding a key from an SDK takes a query and an inspection on every ledger.
An expelled ledger that is down costs 5 s, and twice that for a renewal.

**Tests.** `TestARevokedKeyStaysRevokedWhicheverLedgersAreSilentOrUnknown`, `TestAProgramCannotAddAKeyThatAnotherLedgerMayHaveRevoked`,
`TestOnlyTheWordOfEnoughLedgersExcusesASilentOne` and `revoked.test.ts`.
