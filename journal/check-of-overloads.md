# The independent check of overloads and approvers

A model that wrote none of the product extended [`tools/promises`](check-of-ailments.md), which had not run since
[calls were given allowances](allowances.md). It found no loss and no wrong commit or read, but one wrong refusal.

| addition | what the record must show |
| --- | --- |
| refusals, in every scenario | A call that was only ever refused has no attempt in its root's history after the last that a client was told of. A commit begins after some submission that was not refused. With cuts, such a call is on no ledger, unless its root was cut |
| `--surges` | The whole judge applies while three clients offer twice the most that was committed in a second, half of it from one member. One overload meets lying leaders, a lost site and an isolated ledger, and another sick machines, cut links and crashes. A member that is refused is told its allowance. A client's own refusal comes within 7 s, and gives a time to retry |
| approvers, in scenarios 5 and 6 | Node keys and a replaced approver make no quorum, even if they had signed before. The record lists each enacted proposal once, with a quorum of true signatures, and no refused one |
| `--approvers`, in scenarios 13 and 14 | Approvers sign every cut, and every proposal offline. The judge's own verifier checks the cuts by their keys |

A flood used to be 60 times `--rate`, which was no overload on a fast machine, and a hopeless one on a slow machine. It now follows the capacity.

## Runs

Each had 10 to 40 calls a second besides any flood, at load averages of 80 to 290 on 32 cores. They say nothing of speed.

| code | no violation in | violations in |
| --- | --- | --- |
| 49ce0d20, and d5d287a1 | scenarios 1, 13, 14, 17, 19, 20, 21 and 22, `--surges` on both engines, and `--brief` | 15 and `--together` on Simplex, with one each, which are below |
| dde1a97a, and just before it | 6, 7, 9 from b4049aa6, 11, 13 with `--approvers`, and `--surges` on Simplex | |
| f88c6125, and just before it | 3, 13, 15, 19, 21, `--brief`, and `--together` and `--surges` on Simplex | |
| fc1d9f5e | 10 from b4049aa6, 13, 18, `--brief`, and `--surges` on Simplex | |

Scenarios 2, 4, 8, 12 and 16, and `--together` on CometBFT, were not run. Scenario 5 was never judged, though its trials of governance passed.

With 1,500 and 3,000 deals a second over four sites on eight quiet cores, `--deals` had no violation. At 3,000, a third were refused.

Two runs were stopped at a time limit, and passed later. Four more were not judged. Scenarios 3 and 5 ran out of the time for their faults, and 5 now has three minutes, since it has more steps. In
17 and in `--surges` on CometBFT, the driver never saw all six ledgers at one block each in the same pass. Idle ledgers make blocks too, so it
now waits for each by itself, within the same 6 s.

## Findings

- [A checker was told the maker's refusal](bugs/checker-is-told-the-makers-refusal.md). That is fixed.
- A delegate's first call was denied just after another client had added it, which is
  [the case that an earlier fix leaves open](bugs/new-key-denied-by-distant-validators.md). It is now a known issue. The driver adds a key
  through the client that will use it, so it checks that fix, and no longer meets the rest.

`tools/faults/approvers.sh` follows the manual through the command line, and passed on both engines. Making, attaching and signing with a key
took 0.05 to 0.25 s, in a file or in SoftHSM, and `enacted` took 0.2 s for about ten proposals. These were found beside it, and have been fixed:

- `recover` signed a cut that gave its operator's own seat somebody else's approver.
- An offline machine counted a right approval as it did a wrong one, and dialled the validators.
- `validator check` blamed the genesis for a founder that had enrolled later and then lost its disk.
- An approver's key could lie in a validator's folder, by a link or a copy.

The gateway, a connector and a mirror were each drained under load, beside two liars on each ledger and a rotation, and met a crash of PostgreSQL
and a removed member. Each drain took at most 0.6 s and cut off no answer. All 452 confirmed deals were paid and mirrored once. A connector that
started beside an unaccepted cut exited, and a mirror logged its failures as mere information. Their fixes were not tried again.

## Changed checks

| change | second reading |
| --- | --- |
| `RemoveAll` in `TestStorageThatIsDownIsReportedAndHoldsUpNothing` (a30e9d76) | Weaker. The test would no longer fail if a restarted shipper made its missing folder again. `TestAFolderThatHasGoneWithItsDiskIsNotMadeAgain` now does, with no race |
| `--all-named` in `five-features.py` (a27c6640) | As strict. It lifts a safeguard as the manual says, and the script still fails on any unnamed second payment |
| more calls in `lost-disks-stale-survivor.sh` (a27c6640) | As strict. Only its set-up has changed |
| a guess beside an expelled participant, in the search of cuts (fc1d9f5e) | Weaker, but narrowly. It excuses only the guesser, and only if it had expelled a participant that had applied the deal. Promise 7 leaves that case out, and the split must still be named |
| no approvers in that search (9d0b923d) | As strict as before there were approvers. So the search covers no cut with them |
| the rewording of the guarantees (a482de2c) | One promise had narrowed, from every unit in a vault to those that members had deposited. It is restored. No other promise or limit was changed or dropped |

## On the release's code

All 22 scenarios, and `--surges` and `--together` on both engines, were run at 3f7f610e with `--seed 318502 --rate 20`.

**The first try failed in 10 of the 16 that ended.** It ran ten networks at once on three cores each, beside other tests, with a load average over 400, and the
disk fell to 4% free. Four runs broke off when a command timed out or was ended. In six, calls had no outcome when the check stopped waiting. The judge takes those
as uncommitted, and so also reported each of their effects as a breach of other promises. In the lines that we read, every such report named or fitted a call
that had no outcome. We did not read them all, and the folders were deleted for room.

Those ten, and the ten that had not ended, then ran four at a time on eight cores each, with the same seed. All passed. So all 26 have passed once, and we take
starved machines to be the cause without having proved it. The judge cannot tell a wrong answer from a missing one in such a run.

## Not checked

Overloads through the gateway or TypeScript, and from a client that ignores its allowance. The promises of fairness and speed in an overload,
which need a quiet machine. Approvers beside validators of b4049aa6 or a chain, and a long record of enactments. Port, chain and mirror
promises that rest on a real database or chain are checked only by the scripts of `tools/faults`.
