#!/usr/bin/env bash
# A root is cut past the records of a bank that stays in format 5. A lock on a third ledger must go all the same.
# CONTROL=1 switches the bank first.
STAYS=1 exec "$(dirname "$0")/unlisted-period-leaves-holds-for-good.sh" "$@"
