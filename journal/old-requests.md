# Old requests must not depose an honest leader

## The problem

Followers replace a leader that fills its blocks with old inputs. But a block does not show who sent those, and an honest leader proposed whatever it was
given. In the block path's world, one follower that offered 500 old calls every 10 ms caused three changes of leader in 20 s. A member could do the same through the API,
even by accident, by submitting a large file for a second time.

The simulator missed it because its liar forwarded only the calls of the last block, and those only half of the time, "so that it ends". Its ledgers
also do so little work that the waste, which was a share of the time of execution, never added up.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Charge the forwarder once a block shows that its calls were old | A liar shows the calls to honest followers, which forward them and are silenced. The API has no forwarder at all. |
| Slow down a submitter whose calls have lately been old | Whoever holds a member's old calls could then keep its new ones waiting behind them. |
| Blame a leader only for repeats that every pool remembers | A call lives for 30 minutes, so a busy ledger has millions that no pool remembers. A lying leader could go round those for ever, and a lying follower could still fill every block. |
| Tell old calls by the time at which they were prepared | A draft that has waited for its co-signers looks old too, and so does a retry. |
| Look every request up in the state | It is exact, but every block would wait for the executor's lock, and every call would be looked up twice. |
| Look requests up once a block has been padded, and drop the repeats | A member that submits a file again needs an answer to each call, and would have got them by timeouts. |
| **Look them up once a block has been padded, and ration the repeats** | Chosen. It costs nothing while nobody replays. |

A lookup alone is not enough. A member can send 500 calls with one new id, or 500 attempts of one call, and each is new until the first is executed. So a verdict
names what the request would use up, and only the first to wait with that subject is new. Both are cases of `TestOldRequestsDeposeNobodyAndDelayNoNewOne`, whose eight cases
all fail without the lookup.

## The blame is now counted

The waste used to be a share of the time that a block took to execute. That blamed a leader for two old calls beside one costly new one, and it depended on each
follower's speed, so a leader could not know how much it might let through. Now a block is padded or not by a count, which is the same on every validator, and padded blocks are
forgiven by the ledger's time. The exemption for a leader's first 16 blocks became part of that allowance. An honest leader pads at most the five blocks that it has under way,
once in 10 s, and ten are forgiven in that time.

## What is left

Followers cannot tell how long the leader's queues of repeats are, so they do not time a repeat while blocks have others. A lying leader can use that to leave
repeats out, though not new requests, and a query for the status is a new request. A bound would need each follower to know its place in the leader's queues.
