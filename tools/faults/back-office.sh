#!/usr/bin/env bash
# A delegate and timers make deals through one fault, while members follow the changes and mirror them. Changes, a record's history
# and the mirrors must then agree with the ledgers, with every deal once. FAULT is liars, rotation, catch-up, removal, pruning,
# participant-cut, or root-cut by default. It needs jq, and PostgreSQL's programs on the PATH.
root=$PWD FAULT=${FAULT:-root-cut}
source "$(dirname "$0")/cuts.inc"
trap 'kill $(jobs -p) 2>/dev/null; touch "$work/over"; wait; rm -rf "$work"' EXIT

source "$root/tools/postgres.inc"
new_database "$work"

enact() { rm -rf step && step propose "$@" --out step && run devnet approve step && step enact step; }
eventually() { # COMPLAINT COMMAND...
  local until=$((SECONDS + 90))
  until "${@:2}"; do
    ((SECONDS < until)) || fault "$1: $(head -c 600 out)"
    sleep 0.5
  done
}
declare -A mirrors
mirror() {
  "$calltree" mirror --postgres postgres:// --as "$1" --schema "$1" "${@:2}" 2>>"$1.mirror" &
  mirrors[$1]=$!
}
has_ended() { ! kill -0 "${mirrors[$1]}" 2>/dev/null; }

# follow LEDGER is bob's program. It resumes from its last cursor every few seconds, and undoes what a cut has lost.
follow() {
  local from=0 resume
  until [[ -e over ]]; do
    timeout -s INT 5 "$calltree" changes "$1" --as bob --follow --json --from "$from" >>"$1.followed" 2>"$1.error"
    from=$(tail -n 1 "$1.followed" | jq -r .cursor) from=${from:-0}
    if resume=$(grep -o 'resume from [0-9.@]*' "$1.error"); then
      from=${resume##* }
      jq -c "select(.height < ${from%%.*})" "$1.followed" >"$1.kept" && mv "$1.kept" "$1.followed"
    fi
    sleep 0.2
  done
}

# work is the clerk, which sends a small file again and again until it is told to stop.
work() {
  for ((file = 0; ; file++)); do
    [[ ! -e stop && ! -e over ]] || return
    for lane in {0..19}; do
      echo "{\"id\":\"d$file-$lane\",\"args\":{\"name\":\"d$file-$lane\",\"lane\":$lane,\"padding\":\"$(head -c $padding /dev/urandom | base64 -w0)\"}}"
    done | tee -a all.jsonl >file.jsonl
    timeout -k 1 10 "$calltree" batch $(named file.jsonl a/bob) --method a/books.deal --as bob/clerk >>work.log 2>&1
    sleep 0.3
  done
}

cut_of() { # LEDGER PEER
  run devnet stop "$1" 6
  run validator backup "net/validators/$1-v6" backup.tar.gz
  sleep 5
  run devnet kill "$1" all
  wipe net/validators/"$1"-v*
  step recover net/validators/"$1"-v* --from backup.tar.gz --cut the.cut
  run devnet recover "$1"
  step accept the.cut --none
  enact cut "$2" the.cut
  confirm
  step health --as auditor --wait 90s
  step delegate renew clerk --as bob
  if [[ $1 == a ]]; then enact timers a; fi
  lossy=$1
}

padding=0 lossy= members="auditor bob leaver"
up --ledgers a,b --members bob,leaver --engine "${ENGINE:-simplex}"
if [[ $FAULT == pruning ]]; then
  padding=9000
  sed -i -E 's/archive_mib = [0-9]+/archive_mib = 4/' net/validators/a-*/validator.toml
  run devnet kill a all
  run devnet recover a
  run health --as auditor --wait 90s
fi
for ledger in a b; do run devnet deploy $ledger "$root/tools/faults/books.star"; done
run delegate add clerk --as bob --method a/books.deal --expires 1h
run delegate add clerk --as leaver --read a/books/ --expires 1h
for member in $members; do mirror "$member"; done
follow a &
follow b &
timers=400
run call a/books.arm "{\"prefix\":\"t\",\"count\":$timers,\"at\":$(date +%s)000,\"every\":100}" --as leaver
work &
worker=$!
sleep 4

case $FAULT in
liars)
  must env -C "$root" go build -o "$work/calltree-liar" ./cmd/calltree-liar
  for how in equivocate forge replay mislead; do # The last two stay for the checks.
    for seat in 5 6; do run devnet lie a $seat $how; done
    sleep 4
  done
  ;;
rotation)
  for seat in leader 1 2 3 4; do run devnet rotate a $seat; done
  run devnet rotate b leader
  ;;
catch-up)
  for seat in 0 1; do run devnet wipe a $seat; done
  sleep 10
  run devnet recover a
  step health --as auditor --wait 90s
  for seat in 5 6; do run devnet kill a $seat; done
  ;;
removal)
  enact removal @all leaver
  eventually "the mirror of a removed member goes on" has_ended leaver
  grep -q unauthorized leaver.mirror || fault "it said: $(tail -n 1 leaver.mirror)"
  for asker in leaver leaver/clerk; do
    for question in "changes a" "history a/books/count/0" "timers a"; do
      ! says $question --as $asker && grep -q unauthorized out || fault "$question as $asker said: $(tail -n 1 out)"
    done
  done
  members="auditor bob"
  ;;
pruning)
  kill "${mirrors[leaver]}" && wait "${mirrors[leaver]}"
  is_pruned() { ! says changes a --as leaver --from "$1" && grep -q 'rejected: pruned' out; }
  eventually "nothing was pruned" is_pruned "$(sql -c "SELECT cursor FROM leaver.ledgers WHERE ledger = 'a'")"
  step timers a --as leaver
  grep -q '^0 timers' out && give_up "the timers had ended before their block was pruned"
  mirror leaver
  eventually "a mirror has passed over what was pruned" has_ended leaver
  grep -q skip-pruned leaver.mirror || fault "it said: $(tail -n 1 leaver.mirror)"
  mirror leaver --skip-pruned
  ;;
root-cut) cut_of a b ;;
participant-cut) cut_of b a ;;
*) give_up "there is no fault $FAULT" ;;
esac

sleep 3
touch stop && wait $worker
says batch $(named all.jsonl a/bob) --method a/books.deal --as bob/clerk --patience 60s || [[ $? == 8 && $lossy ]] || fault "the clerk got: $(tail -n 3 out)"
no_timers() { says timers a --as auditor && grep -q '^0 timers' out; }
eventually "timers are left" no_timers
sleep 2
deals=$((timers + $(wc -l <all.jsonl)))

same() { diff <(sort "$1.state") <("${@:2}" | sort) >out; }
replayed() {
  jq -rn 'reduce (inputs.deals[] | .records[]?, .postings[]?) as $c ({}; .[$c.key] |= ($c.value // . + $c.amount))
    | to_entries[] | select(.key | test("^./books/")) | "\(.key) \(.value)"' "$1.followed"
}
mirrored() {
  sql -c "SELECT key || ' ' || replace(value::text, ' ', '') FROM $1.records WHERE key LIKE '$2/books/%'
    UNION ALL SELECT key || ' ' || balance FROM $1.balances WHERE key LIKE '$2/%'"
}
splits() { sql -c "SELECT count(DISTINCT deal) FROM auditor.events WHERE name = 'split'"; }
for ledger in a b; do
  "$calltree" export $ledger --as auditor 2>out | jq -r 'select(.key | test("^./books/")) | "\(.key) \(.value)"' >$ledger.state
  cents=$(awk '/cents/ {print $2}' $ledger.state)
  ((cents == $(grep -c /deal/ $ledger.state))) || fault "a deal has run twice on $ledger"
  eventually "bob's changes do not lead to the state of $ledger" same $ledger replayed $ledger
  for member in $members; do
    eventually "the mirror of $member differs from $ledger" same $ledger mirrored "$member" $ledger
    postings=$(sql -c "SELECT count(*) FROM $member.postings JOIN $member.deals USING (deal) WHERE key LIKE '$ledger/%'")
    [[ $postings == "$cents" || $FAULT$member == pruningleaver ]] || fault "$member has $postings of the $cents postings of $ledger"
  done
  lost=$([[ $lossy == "$ledger" ]] && splits)
  ((cents + lost == deals)) || fault "$ledger has $cents of $deals deals, and ${lost:-none} are named as split"
  step history $ledger/books/count/0 --as bob --json
  grep '^{' out | jq '.deals[].records[].value.n' >versions
  first=$([[ $FAULT$ledger == pruninga ]] && head -n 1 versions || echo 1)
  seq "$first" "$(awk '/count\/0 / {print $2}' $ledger.state | jq .n)" | diff - versions >out || fault "its versions differ: $(head out)"
done
[[ -z $lossy ]] || (($(splits) > 0)) || give_up "the cut has lost no deal"
echo "ok: $deals deals, of which $(splits) are split"
