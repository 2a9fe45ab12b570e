#!/usr/bin/env bash
# A file of JSON Lines whose arguments hold no number is cut between two lines. None of it may be sent, with its count or without.
# CONTROL=1: the file is whole.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x --seats 4 --scheme ed25519
cat >titles.star <<'END'
def release(ctx, cargo):
    ctx.insert("released/" + cargo, {})
def may_read(member, key):
    return True
method(release, takes = {"cargo": str}, any_member = True)
END
must "$calltree" devnet deploy a titles.star
for cargo in tea rice corn wool; do echo "{\"id\":\"REL-$cargo\",\"method\":\"a/titles.release\",\"args\":{\"cargo\":\"$cargo\"}}"; done >whole.jsonl
head -n "$([[ -n ${CONTROL:-} ]] && echo 4 || echo 2)" whole.jsonl >sent.jsonl
send() {
  "$calltree" batch "$@" >said 2>&1
  code=$?
  must "$calltree" list a/titles/released/ --as x --json
  count=$(grep -o "released/[a-z][a-z]*" out | sort -u | wc -l)
  ((count == (code == 0 ? 4 : 0))) || fault "batch $* exited with $code, and $count of 4 titles are released"
}
send sent.jsonl --as x
send sent.jsonl --name a/x/titles
send sent.jsonl --name a/x/titles --rows 4
send whole.jsonl --name a/x/titles --rows 4
((code == 0)) || fault "the whole file was not sent: $(cat said)"
echo "ok: only the whole file was sent"
