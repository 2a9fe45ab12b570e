# Prints the method, submitter and id of each deal in a root's changes that names $ledger, and that is not in $part, which is that
# ledger's changes. docs/upgrading.md says when and how to run it.
(reduce ($part[].deals[]?.deal) as $deal ({}; .[$deal] = true)) as $applied
| inputs.deals[]?
| select(any(.ledgers[]?; . == $ledger) and $applied[.deal] == null)
| [.method, .submitter, .id]
| @tsv
