# The search of cuts has a thief, a faulty peer and drawn governance

## The problem

`internal/testing/sim/cuts` judged only whether each deal ended whole, absent or named as split, among honest ledgers. So it could not see an old signature that ran, a grant that came back, or a commit on a false proof.

## What it checks now

| hazard | what happens | what must hold |
| --- | --- | --- |
| `Thief` | every signed call is sent again after each later cut of its root | none of those attempts starts |
| `Governance` | proposals are drawn from the descriptor of their message, and operators repeat those that the list at reopening shows undone | no open ledger's inspection shows anything that a proposal took away |
| `Faulty` | a founder reads the secrets of every ledger's votes, and shows each cut root false proofs and false receipts | no part of a deal stands unless its root has committed that in some block |

The planted bug of each check is format 6 itself: `TestEachCheckFindsTheBugOfFormatSix` keeps every ledger there, and each check fails within ten seeds.
A new kind of proposal is drawn as soon as it exists, and the test fails until one has been enacted. That happened within minutes, for the kind by which a later ledger names a founder.
The kinds that operators make only for a purpose, such as that one, rotations and settlements, are scripted and not drawn. No contract's source is drawn, since a lost one cannot be proposed again under its number.

## What it found

| seeds | failed | cause |
| --- | --- | --- |
| 1,500, from 1,000 | 4 | [a guess that fell back on a false claim](lost-commits.md#wrong-guesses) applied half of a ledger's part |
| 3,000, from 100,000 | 3 | a holder that had lost its last vote could not be settled either way |
| 1,680, from 200,000 | 0 | |

Each run takes twelve sets of hazards in turn, one of which has them all. Four cores run about eight seeds a second. The thief and the governance found no bug of the ledger.

## Wrong guesses

The first checker took any value of a limit that had been replaced for a grant. But a deposit brings back the tighter of two values, so it now counts only a looser one.
It also counted a contract that a deposit had stopped, and an observer's BLS key, neither of which allows anything.
