# Sharing one validator's API

## The problem

Strangers gave way to members, but members were first come, first served. In tests against the earlier code one member
took all 1,024 requests, and another got HTTP 503. Eight sessions of one member kept 192 MiB unread, since that limit was
for each session. Twenty inspections of one member all stood ahead of another's, and each takes the lock that blocks need.

## Options

Only the last was built. The others were ruled out by reasoning.

| option | why not |
| --- | --- |
| a fixed share for each member | A fortieth is 25 requests, too few for one gateway. And a request must be read before its member is known |
| client certificates | They would name the member at the handshake, and stop replays. But browsers, curl and whoever submits a draft have none |
| members give way only when no stranger is left | Every newcomer is a stranger for its first round trip, so a greedy member could close it each time |
| when something runs out, whoever holds the most loses a connection | chosen. Strangers count as one holder |

One rule covers connections, requests and unread replies, and nothing is refused while there is room. It takes one lock
for each write, and none for each deal. `History` and `Inspect` cost time and not room, so there members take turns.

## Still weak

- A signed request is its own credential. Whoever has seen a member's calls, such as a lying validator or a co-signer
  with the draft, can replay them into that member's queue, watches and limit on calls. At the gate the replaying host
  loses first, but not in those.
- Checking signatures is not shared out, and strangers can ask for it.
- Request bodies are bounded only by their number and size, at 1,024 of 1 MiB.
