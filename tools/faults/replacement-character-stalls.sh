#!/usr/bin/env bash
# One member's scan of 900 notes, each of 4,000 line breaks and a U+FFFD, must hold up nobody else's call for 2 s.
# The character is written as an escape, since batch takes a bare one for damage.
source "$(dirname "$0")/devnet.inc"

cat >"$work/notes.star" <<'END'
def post(ctx, text):
    ctx.insert("note/" + ctx.id, {"text": text})
def count(ctx):
    return {"notes": len(ctx.scan("note/", limit = 1000))}
def ping(ctx):
    pass
method(post, takes = {"text": str}, any_member = True)
method(count, any_member = True)
method(ping, any_member = True)
END
start_devnet ./cmd/calltree --ledgers a --members alice,bob --direct
must "$calltree" devnet deploy a "$work/notes.star"

mark='\ufffd'
[[ -z ${CONTROL:-} ]] || mark='\u20ac'
text=$mark$(printf '\\n%.0s' {1..4000})
for i in {1..900}; do
  printf '{"id":"n%d","method":"a/notes.post","args":{"text":"%s"}}\n' "$i" "$text"
done >"$work/notes.jsonl"
must "$calltree" batch $(named "$work/notes.jsonl" a/alice) --parallel 32

"$calltree" call a/notes.count --as alice --deadline 60s --timeout 100s >"$work/count" 2>&1 &
slowest=0
while :; do
  began=$(date +%s%3N)
  must "$calltree" call a/notes.ping --as bob --timeout 100s
  took=$(($(date +%s%3N) - began))
  slowest=$((took > slowest ? took : slowest))
  kill -0 $! 2>/dev/null || break
  sleep 0.05
done
grep -q '"notes":900' "$work/count" || give_up "the count said: $(cat "$work/count")"
echo "The slowest empty call took $slowest ms."
((slowest < 2000))
