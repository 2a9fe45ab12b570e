#!/usr/bin/env bash
# A root is cut past the records of a bank in format 5, on the binary of e06120f6. A lock on a third ledger would wait for that bank's
# switch, so the bank must accept no cut and take no call before it.
STAYS=1 exec "$(dirname "$0")/unlisted-period-leaves-holds-for-good.sh" "$@"
