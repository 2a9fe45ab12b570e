#!/usr/bin/env bash
# The machine of a mirror's primary database vanishes, so that its packets are dropped, and the standby takes over. The mirror, whose
# address names both, must go on within 90 s. CONTROL=1 only kills the primary, so that its connections are reset. It needs nft.
source "$(dirname "$0")/outside-common.inc"
need nft
source "$here/outside-standby.inc"
ledger_bank
behind mirror.log "$C" mirror --postgres "$both" --as auditor
payee() { sql -p 5433 -c "select balance from calltree.balances where key = 'a/bank/payee'" 2>/dev/null; }
q call a/bank.pay --as bob
await 30 '[ "$(payee)" = 1 ]' || bad "the mirror: $(<mirror.log)"
[ -n "$CONTROL" ] || nft 'add table ip t; add chain ip t c { type filter hook input priority 0; };
  add rule ip t c tcp dport 5432 drop; add rule ip t c tcp sport 5432 drop' || bad nft
kill -QUIT "$primary"; wait "$primary" 2>/dev/null
sql -p 5433 -c "select pg_promote()" >/dev/null || bad "promotion"
q call a/bank.pay --as bob
began=$SECONDS
await "${WAIT:-90}" '[ "$(payee)" = 2 ]' ||
  fault "$((SECONDS - began)) s after the failover, the mirror still runs, lacks the next deal, and has last said: $(tail -n 1 mirror.log)"
echo "ok: the mirror went on after $((SECONDS - began)) s"
