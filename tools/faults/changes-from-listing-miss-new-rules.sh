#!/bin/bash
# A member lists its records, and later asks for the changes from that listing's cursor, as docs/changes.md allows. In between, a new
# version has changed who may read what. No block has list_again, so the copy stays wrong. CONTROL=1: it resumes from a cursor of changes.
source "$(dirname "$0")/user-common.inc"
version() { cat >bills.star <<X
def add(ctx, key):
    ctx.insert(key, {"amount": 5})
def may_read(member, key):
    return key.startswith("$1/")
method(add, any_member = True, takes = {"key": str})
X
  q devnet deploy trade bills.star; }
up --ledgers trade --members bank,exporter
version open
q call trade/bills.add '{"key": "open/1"}' --as exporter
q call trade/bills.add '{"key": "held/1"}' --as exporter
last_cursor() { grep -o '"cursor":"[^"]*"' | tail -n 1 | cut -d'"' -f4; }
own=$("$C" changes trade --as bank --from now --json 2>/dev/null | last_cursor)
cursor=$("$C" list trade/ --as bank --json 2>/dev/null | tee before | last_cursor)
[ -n "${CONTROL:-}" ] && cursor=$own
[ -n "$cursor" ] && grep -q open/1 before || bad "no listing: $(cat before)"
version held
"$C" list trade/ --as bank --json >after 2>/dev/null; grep -q held/1 after && ! grep -q open/1 after || bad "the rules have not changed"
q changes trade --as bank --from "$cursor" --json
grep -q list_again out || fault "the rules have changed since $cursor, so open/1 is gone and held/1 is new, but the changes say only: $(cat out)"
echo ok
