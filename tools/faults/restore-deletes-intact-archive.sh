#!/usr/bin/env bash
# Five validators lose the disk that holds state/ and order/. Three of them keep all the history on another disk. The two survivors
# have a retention. The recovery must not cost the three their archives, which are the only copies.
source "$(dirname "$0")/cuts.inc"

found a
crash $(folders a)
sed -i '/^backup = /d' a0/validator.toml
sed -i 's/^archive_mib = .*/archive_mib = 1/' a[3-6]/validator.toml
for v in a0 a1 a2; do mv $v/data/archive big-$v && ln -s "$PWD/big-$v" $v/data/archive; done
start $(folders a)
printf 'def say(ctx, v):\n    ctx.emit("e", {"v": v})\nmethod(say, takes = {"v": str}, any_member = True)\n' >s.star
run health --as auditor --wait 60s
decree contract s --source s.star
head -c 9000000 /dev/urandom | base64 -w 40000 | awk '{printf "{\"id\":\"c%d\",\"args\":{\"v\":\"%s\"}}\n", NR, $0}' >calls.jsonl
run batch $(named calls.jsonl a/bob) --method a/s.say --parallel 2
sleep 13
outcomes() { timeout 60 "$calltree" events a --as bob --json 2>events.log | grep -c '"committed"'; }
(($(outcomes) == 300)) || give_up "the history is not whole to begin with"

kill "${pid[@]}" && wait
rm -rf a[0-4]/data/{state,order} a[34]/data
step validator backup a6 survivor.tar.gz
for v in $(folders a); do step recover "$v" --from survivor.tar.gz --trust a6/public.json; done
start $(folders a)
step health --as auditor --wait 90s
(($(outcomes) == 300)) || fault "the history has $(outcomes) of 300 outcomes"
[[ -L a0/data/archive ]] || fault "the link has been replaced"
echo "ok: all the history is there"
