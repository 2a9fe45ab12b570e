# Who is sent a distant validator's share

## The problem

A block over four sites took 176 messages, and each wakes a thread at both ends. We counted them with the fleet's census, in virtual time, on the standard mix.
[The probe](paths/light-load-rhythm.patch) prints it. The engine's rows are left out, and were unchanged by this step.

| messages for each block | 600 deals a second, before | after | 5 a second, before | after |
| --- | --- | --- | --- | --- |
| shares, each with a reading | 42.0 | 7.1 | 42.0 | 10.0 |
| the leader's certificate | 6.0 | 6.0 | 6.0 | 6.0 |
| shares for other ledgers' leaders | 18.2 | 12.2 | 6.3 | 5.6 |
| batches, by the shortcut and certified | 6.0 | 6.1 | 2.1 | 2.1 |
| positions | 2.3 | 0.8 | 14.7 | 6.8 |
| readings and requests for them | 0.1 | 0.1 | 4.8 | 4.8 |
| all, with the engine's | 176 | 133 | 180 | 139 |
| a deal's p50 in ms | 263 | 263 | 247 | 245 |

With the engine's quieter votes as well, a block had 65 messages in 56 writes and 9.9 syncs, where it had 176, 150 and 17.2. That count is of `calm` at 200 a second.
The CPU of this step was not timed by itself.

## The rules

- **A share goes to those who will join it.** They are the leader, and followers that ask. A follower asks while it has clients, or while its last certificate did not come from the leader.
  So a leader that withholds certificates costs each follower one patience, once. Before, it cost a round trip and two gaps for each block.
- **Twice a second a share goes to everyone.** All must agree on who is away, or followers would judge the leader by a shorter gap than its own. A certificate's signers could not tell them that,
  since it has only the quickest five.
- **A seat sends no shortcuts while the leader has each certificate before that seat has signed.** We first meant to leave out every seat that was not among the recent signers. But then one signer
  that sent nothing to the destination would have spoiled every shortcut, and between equally distant seats the choice would have been chance.
- **A validator asks two seats in turn who leads another ledger**, and all seven only once one names another. It used to ask all seven every 2 s.

An anticipated share that went to an outgoing leader is sent again when its block is final. Without that, the next leader would wait a patience for it.

## What was not done

The certified copy of a batch stays, since a cold start was slower without it. A follower that has fallen behind still signs each block.

We guessed that a route which grows unnoticed looks like a full uplink, so that the leader shrinks its blocks and the backlog feeds itself. A scripted ledger with 9 MB a second and
100 ms more of round trip kept a room of 2.3 MB, with or without a floor under it. So the floor was not kept.

## The rules in detail, as of 0.7.0

Validators count as **distant** when the round trip between them is 8 ms or more. They then send more messages, in order to wait for fewer.
Each also sends its share to the leader of each ledger that the block has batches for. That leader then makes the certificate itself, which
saves one delay between ledgers. A seat leaves this out while its own leader has each certificate before that seat has even signed. On
Simplex, distant validators also [execute a block before it is final](../docs/design/ordering.md#executing-a-block-before-it-is-final).

A distant follower that has clients, or whose last certificate did not come from the leader, asks the others for their shares and joins them
itself. Twice a second a share goes to everyone, which shows who is away. Below format 7 every share does.
