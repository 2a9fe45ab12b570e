# Bugs at the API and in the SDKs

All but the last were found by reading.

| bug | fix |
| --- | --- |
| Both SDKs reported "rejected" for a call that three validators declined for expiring over seven days ahead. A liar among them could keep it, and run it once that was no longer so. | A well-formed call that is declined is not known. The Go SDK also checks the expiry before it signs. |
| The TypeScript SDK took answers under the keys of an ended epoch, so five retired validators could forge one for a client that knew of their handover. | It takes only the present epoch's, as the Go SDK did. |
| The Go SDK batched a status with the same signer's reads, so the status's receipt showed those balances to whoever was given it. | A status travels alone. |
| With the default, random id, a Go call that ended as not known did not give its id, and so could not be repeated safely. | `Error.ID`. |
| `Do` sent a call though its context had ended. A caller that gave up also ended the retries of another caller of the same id. | It refuses at once. Each caller has its own patience. |
| A validator that sent heartbeats and read nothing made the Go SDK's queue for it grow for ever. | It is left after 10 s. |
| An export that nobody read kept its snapshot for ever, and with it the replica from being rebuilt. Any validator could ask for one. | The connection is closed after 30 s without progress. A key has one export at a time. |
| A request whose key was replaced between a follower and the leader stayed in the follower's pool for ever, as a sign of censorship. | A late request is checked against the present members. |
| A pool's shares depended on how many queues it had, so a leader could silently drop what a follower had taken. | A share depends only on the same origin's bytes. |
| One member could fill the API. | See [the shares](../api-shares.md). |
| After a host lost power, the Go SDK's requests hung on its old connection, even once the host was back. | A quiet connection is pinged, and closed after 5 s. |
