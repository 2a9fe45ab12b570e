# The manual contradicted itself, and the product in three places

**Found by** a model that listed the promises, and models that tested the clients and access.

Twice the product was wrong.

| how it showed | cause and fix | test |
| --- | --- | --- |
| A question that ran out of time got 504 from the gateway, where the manual says 503 | The SDK ends every wait as "not known". A `GET` leaves nothing in doubt, so it is now refused as `unavailable` | `TestOperatorsSeeWhatAPartitionStrands` |
| `Anchor` answered a malformed header with 503, which sends a client on to the next validator | Only one kind of false header was told apart. Bytes that are no header, and a height past its epoch's end, are now `invalid_argument` | `TestAHeaderThatNoValidatorCouldAnchorIsTheAskersFault` |

Elsewhere the words were wrong or incomplete, and now say what the code does.

| subject | what holds |
| --- | --- |
| a split call; a ledger rolled back across a rotation | Their own fixes settled these: a split is a failure everywhere, and such a ledger stops |
| an old UUIDv7 | It never runs again, and its outcome is not known from the answer |
| methods with no signature | The API's table is the one list |
| a key that one ledger does not accept | `conflict` during an orderly change of key, and a rejection during an emergency one |
| a proposal ahead of its turn | Not known, since it may have been enacted after that answer |
| the order of arguments | The gateway and `batch` sort them, and `call` and the SDKs do not. Changing either would turn the repeat of an earlier call into `id_reused`, and the mismatch can never pay twice |
| auditors | They see every call, key and statement, and no draft of others |
| clocks and settlements | No clock splits a tree, and only a guess can go against its root |
| warnings in `health` | A filling disk does not count |
| reads | One answer is of one block, and an SDK may use several |
| limits | A long key and an overflow are `invalid`, and a source may have 256 KiB |
| loans | Harbourline's specification lets any member read the open ones. Only a pool's statement is withheld |
