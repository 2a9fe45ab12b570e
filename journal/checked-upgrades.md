# Saying what a new version of a contract would break

**The problem.** Operators approved a version from a diff of its source, or for Go from its number alone. Two bugs that users could meet came
from that: a read rule that failed on old records, and drafts that an upgrade had doomed. Timers and delegates
have since added two more things that name a method.

**The design.** `propose` and `review` load both versions in their own process (`internal/ops/impact`). Validators give only data, through a new
unordered method, `Survey`. No rule, message between validators or stored byte changes, so it works in format 4 too.

## Where the data come from

| option | why not |
| --- | --- |
| certified listings alone (`List`, `Timers`, `Inbox`) | A validator's key can make no query, and operators are the ones who approve. Not even an auditor sees others' drafts or delegates. A page takes up to half a block's budget, and a listing cannot jump, so its sample is all of one kind. It is kept for members, and for auditors beside validators of 397c831, at three pages |
| `Export` | It reads the whole ledger, on one validator's word, and has no timers or drafts |
| a dry run of the activation in a block | It would be certified, but it is a new rule, costs blocks, and would not work in format 4 |
| validators run the new version and return a report | They would run code that nobody has approved. A Go version could be checked only after every validator had restarted on it |
| **validators return a bounded survey from a snapshot** | chosen. It shows a key only what that could read anyway. `propose` and `approve` already demand a binary with the new Go version |

## Liars

Validators answer at different heights, so on a busy ledger f + 1 equal answers may never come. Taking the union of the data would let a liar
use up the work that a check may do. So each survey is judged by itself, under a budget of its own, with the verdicts on equal records shared.
A finding that f + 1 show gets the count of the (f + 1)th highest, and only names and examples that f + 1 give. Any other is printed as
the word of those who show it, five at most for the same validators. Liars can still add such lines, and a few seconds.

A first version used a member's own listings only if no validator gave it a survey. One liar that answered where the others refused would then
have hidden the member's timers. Now that takes more surveys than may be lies, and an ordinary member asks for none.

## The sample

The first 2,000 keys are all of one prefix. Random seeks need to know how keys are spread, differ between validators, and miss rare kinds.
`ledger/sample.go` shares its quota evenly among the next bytes of a prefix, recursively, and small branches hand on what they do not need.
Among 100,000 bills it found the one key `secret/rate` that the new rule leaked. It cannot find a rare value in a common kind of key.

Timers are not sampled but grouped, by their methods and the names and JSON types of their arguments. That is exact for Starlark, which checks
no deeper. If a Go version narrows something deeper, the report says that only one of the group was tried.

## Callers

Only a contract that the old rules admit can be a caller, so there is no need to read every ledger. Starlark lists those. A Go rule is a function,
so it is tried on each known contract and member. That names the Go callers too, whose code cannot be read: for Harbourline's `cash/bank.charge`
it gives `insurance/cover`. Recent traffic was left out. A ledger's history has the method only of trees that are rooted there, so it would not show
contracts that call. Every `Remote` in a binary cannot be listed either, since those are constants.

A first version called a line broken if it passed an argument whose type had changed, even when it passed the new type already. Now such a line
is a break only if it fits the old version.

## Figures

These are from devnets with all validators on four cores of a shared machine, whose load was about 200, so they only show the order of magnitude.

| ledger | `review` | CPU of one validator |
| --- | --- | --- |
| the repo example | 0.07 to 0.1 s | |
| 1,000,000 cargoes, 43 members, Go | 0.3 to 0.4 s | 20 to 30 ms |
| 100,000 records and 100,000 timers, 40 members | 1.0 to 2.3 s | 170 to 200 ms |
| that, with 60 more contracts in one proposal | 1.6 s | |
| that, with a caller's ledger frozen | 6.2 s | |

With seven validators on those four cores, reviews of the 100,000 timers end to end took a call's median from 98 to 143 ms. A survey has since been made
to give way every 128 keys. What that gains has not been measured. A validator runs one survey at a time.
