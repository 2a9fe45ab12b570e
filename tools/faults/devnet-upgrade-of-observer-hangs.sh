#!/usr/bin/env bash
# `devnet upgrade LEDGER observers` does not return. The second argument is the binary of b4049aa6. CONTROL=1: a seat is upgraded.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x --seats 4 --observers 1 --scheme ed25519 --from "$2"
began=$SECONDS
timeout 60 "$calltree" devnet upgrade a "$([ -n "${CONTROL:-}" ] && echo 1 || echo observers)" ||
  fault "the upgrade has not succeeded after $((SECONDS - began)) s, and health says: $("$calltree" health 2>&1 | tail -n 3)"
echo "ok: the upgrade has returned"
