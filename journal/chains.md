# A port on an EVM chain

## The problem

Banks' tokens are on EVM chains, and cannot be changed. A prototype moved them through a [port](ports.md) at 100 deals a second, for 79,000 gas each. It checked no amount that
arrived, no owner of an address and no chain's id, could not follow a cut, and failed a whole page when that ran out of gas. The target was 200 deals a second with all of
that put right, booked within four blocks of 30 million gas, for at most 90,000 gas.

## The design

- **A follower, which holds nothing, is apart from the port, which holds everything.** The follower checks certificates and handovers, and believes only its newest epoch. A cut and a new
  version of the header then need the same thing: another follower. The authority names one after its delay. Governance names one at once, but only one that believes the very page that names it.
- **A carrier chooses only when an order runs.** Each order has a call of its own, with fixed gas. When too little is left the page stops there, and keeps what it has done.
- **The carrier rehearses first,** with `eth_call`. That says which orders would change something, how many fit, and what gas they need. So no page is halved, and a stuck order costs nothing.
- **Tokens are not believed.** Both balances must change by just the amount, going in and coming out.
- **The chain keeps the ledger's tally, and a count of open holds.** A running audit then reads events only until it has found that many.
- **An address names its member on the chain,** and every try checks that. A signature checked by the ledger would have left out wallets that are contracts, and could not be withdrawn by the address.
- **The vault is two more kinds of order,** which change a counter on the chain and a balance on the ledger in one deal.

## What a cut does

The chain refuses the new epoch until the authority has acted, so holds wait. Pages of lost blocks can be carried until then, and never after. The ledger's port is stopped until an audit reconciles.
A lost transfer shows in the tally. A lost withdrawal shows as a vault that is short, and a lost deposit as one with a surplus, and the authority reverses either.
Payments inside the vault place no order, but are refused too while the port is stopped. `tools/faults/chain-port-after-cuts.sh` runs a lost quorum and lost blocks.

## Measurements

On a quiet machine of 32 cores: two ledgers of seven at four simulated sites, seven witnesses, one carrier and one on standby, 1,000 accounts of which one pays in 20% of deals, OpenZeppelin's ERC-20,
and anvil under Osaka with blocks that are final at once. Each run took 20 s, and the host delayed the last two of each kind.

| `go run ./tools/ports load --witnesses 7 --sites` | booked a second | p50, ms | p99, ms | gas for a deal |
| --- | --- | --- | --- | --- |
| `--outside erc20 --rate 220` | 204, 204, 206 | 1,927, 1,969, 2,064 | 2,525, 2,540, 3,714 | 87,985, 88,234, 88,018 |
| `--outside vault --rate 3250`, beside 50 deposits and withdrawals a second | 3,037, 3,024, 3,025 | 198, 248, 241 | 274, 586, 364 | none |

The gas is all that the blocks used, divided among the holds. It includes pages, refused tries, and each account's first use of its slot. The rest was measured once each, on a shared machine.

| | |
| --- | --- |
| before payments were rehearsed, with 300 accounts | 77,700 gas |
| two carriers that both send every page | 103,500 gas, which is why one stands by |
| 2,000 deals a second offered | 269 to 331 booked, at p99 6 to 7 s. The rest were refused within 0.11 s |
| the carrier is killed at 220 a second | p99 4.9 s, and 81 deals refused, while the standby took over |
| 100 a second, two liars among seven witnesses, and a depth of two | 9,712 deals and no wrong balance, through a root's rolling upgrade from 397c831, reorgs of two blocks, killed connectors, a token that paused, took a fee, burnt gas and called back, a rotation, two changes of size, a killed ledger, a cut-off root and new witnesses |
| the vault at 300 a second, through most of those | 25,685 deals and 1,500 deposits and withdrawals. Everything was then withdrawn, and no balance was wrong |
| the same reorgs, with witnesses who read the latest block | 123 deals were reported as split, and the audit stopped the port |

Since a withdrawal must leave open payments their escrow, a deal takes 89,244, 89,254 and 89,513 gas (1fb96b6b, quiet machine), with 209, 210 and 201 booked a second and a p99 of 2.5 s.

The script of cuts also passed once on `geth --dev` 1.17.10, with its set-up changed to suit.

## Wrong guesses

- **That a carrier need keep no transaction, since orders come again.** Overloaded, the port fell to between 13 and 134 deals a second. Transactions went missing when blocks were full, and each time the
  carrier waited four blocks before it gave them up. Sending them again after each block was the whole cure.
- **That a stuck confirm harms only its payee.** A member whose address the token bars could have been paid a cent 20,000 times, and filled the port for good. A try now rehearses its payment and undoes it.
  By estimate that takes 13,000 gas, so it is skipped for a payee who was paid in the last 15 s. That much traffic can still get stuck, and governance can write it off.
- **That any shortfall should stop the port.** One burnt ERC-721 would have stopped every other token's withdrawals for ever. So a token can be retired.
- **That anvil can reorganise while it mines.** One run ended with a block missing from its chain. Twenty reorgs that were aimed at its timer left 28 such gaps, and none once the timer was stopped for each.
- **That a port is back when its chain is.** A chain that froze for 15 s left the window at its least, and with a depth of two it took about 25 s more to carry 50 deals a second again. The rest were refused at once.
  Giving the first window back after a silence was not built: a system whose first page takes longer than the patience would then fall silent again after every page.

## Options

| option | why not |
| --- | --- |
| a slot for each id | 22,100 gas for a try. Four dense ids share one, with 48 bits of their terms' hash. That guards against mistakes only, since the ledger is trusted anyway |
| one sum of open holds for each token, to tell busy from rejected | it saves about 20,000 gas, but under load no shortfall would ever be final |
| pay a receiver what is left after a fee | the books would differ without anybody's consent. The receiver can ask for it |
| leave an unknown id alone when it is confirmed | a witness could not tell that split from a node that is behind |
| let the old validators veto the authority | those whom a cut has replaced could block the recovery |
| follow a cut by its own signatures | they are only a majority, and Ed25519 is too dear on the chain |

With a depth of zero, a witness's audit on anvil sometimes fails and is repeated, because it counts holds for which there are no events yet. Anvil seems to answer for its newest block from a state that already has the next.
