#!/bin/bash
# A mirror freezes while PostgreSQL sends it the rows of a listing, in the transaction that shows the listing. PostgreSQL never ends that
# transaction, so a spare that connects as another role never takes over. CONTROL=1: it freezes between two statements of that transaction.
source "$(dirname "$0")/user-common.inc"
database
cat >book.star <<'X'
def fill(ctx, n):
    for i in range(20):
        ctx.put("page/%d/%d" % (n, i), {"text": "x" * 4000})
def may_read(member, key):
    return True
method(fill, any_member = True, takes = {"n": int})
X
up --ledgers a --members alice --scheme ed25519
q devnet deploy a book.star
for n in $(seq 300); do echo "{\"id\": \"f$n\", \"method\": \"a/book.fill\", \"args\": {\"n\": $n}}"; done >fill.jsonl
q batch fill.jsonl --name a/alice/fill --rows 300 --as alice --parallel 16
sql -c "create role spare login in role postgres"
waits='Client%'; [ -z "${CONTROL:-}" ] || waits=ClientRead
stuck() { [ "$(sql -c "select count(*) from pg_stat_activity where application_name = 'first' and backend_xid is not null
  and wait_event like '$waits' and query like 'SELECT key%mirror_listed%'")" = 1 ]; }
for try in 1 2 3 4 5; do
  start first.log mirror --as alice --postgres "$DB application_name=first" --schema m$try --from-now; first=$last
  until grep -q "up to date" first.log; do
    kill -STOP $first || bad "$(cat first.log)"; sleep .03
    stuck && sleep .2 && stuck && break 2
    kill -CONT $first; sleep .01
  done
  kill $first; : >first.log; first=
done
[ -n "$first" ] || bad "the mirror was never caught there"
start spare.log mirror --as alice --postgres "$DB user=spare" --schema m$try
began=$SECONDS
until grep -q "up to date" spare.log || ((SECONDS - began > 60)); do sleep .5; done
said=$(cat spare.log) state=$(sql -c "select state, wait_event, now() - xact_start from pg_stat_activity where application_name = 'first'")
kill -9 $first
grep -q "up to date" <<<"$said" || fault "after 60 s the frozen mirror still has its transaction ($state), and the spare says: $said"
echo "ok: the spare was up to date after $((SECONDS - began)) s"
