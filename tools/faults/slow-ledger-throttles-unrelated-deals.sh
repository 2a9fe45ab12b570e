#!/usr/bin/env bash
# Bank makes 600 deals a second between a and b. Twenty other members each make 40 a second between a and c, and no two deals share
# a key. In second 8 the disks of c become slow. Bank's deals do not need c, so they must not be refused or be late.
# CONTROL=1 leaves the disks alone. Run it from the root of a checkout.
work=$(mktemp -d) calltree=$(realpath "$1") root=$PWD
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
give_up() { echo "The set-up failed: $*"; exit 2; }
must() { "$@" >"$work/out" 2>&1 || give_up "$* said: $(tail -n 3 "$work/out")"; }
cd "$work" || exit 2
export CALLTREE_NETWORK=$work/net XDG_CACHE_HOME=$work/cache XDG_CONFIG_HOME=$work/config
cat >streams.go <<'GO'
// It sends steady streams of calls, each from a client of its own, and prints what became of each second's calls.
// A stream is MEMBER,METHOD,RATE,FROM,UNTIL,DEADLINE,PATIENCE,ARGS. The first argument is the network folder.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
)

func must[T any](value T, err error) T {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return value
}

type second struct {
	sent            int
	took            []time.Duration
	failed          int
	why             string
}

func main() {
	var mu sync.Mutex
	var sending sync.WaitGroup
	streams, began := os.Args[2:], time.Now()
	seconds := make([][600]second, len(streams))
	for s, stream := range streams {
		w := strings.SplitN(stream, ",", 8)
		number := func(i int) float64 { return must(strconv.ParseFloat(w[i], 64)) }
		c := client.New(client.Config{Trust: must(receipt.Load(os.Args[1] + "/genesis.pb"))})
		signers := []client.Signer{{Name: w[0], Key: must(identity.ReadKey(os.Args[1] + "/members/" + w[0] + ".key"))}}
		call := client.Call{Method: w[1], Signers: signers, Args: json.RawMessage(w[7]),
			Deadline: must(time.ParseDuration(w[5])), Patience: must(time.ParseDuration(w[6]))}
		sending.Go(func() {
			for at := number(3); at < number(4); at += 1 / number(2) {
				time.Sleep(time.Until(began.Add(time.Duration(at * float64(time.Second)))))
				row, sent := &seconds[s][int(at)], time.Now()
				mu.Lock()
				row.sent++
				mu.Unlock()
				c.Go(call, client.Callbacks{Saved: func(_ *client.Outcome, err error) {
					mu.Lock()
					defer mu.Unlock()
					if err == nil {
						row.took = append(row.took, time.Since(sent))
					} else {
						row.failed, row.why = row.failed+1, err.Error()
					}
				}})
			}
		})
	}
	sending.Wait()
	time.Sleep(11 * time.Second)
	mu.Lock()
	for s, stream := range streams {
		for at, row := range seconds[s] {
			if row.sent > 0 {
				slices.Sort(row.took)
				median := append(row.took, 0)[len(row.took)/2]
				fmt.Printf("%d %s second %d sent %d committed %d failed %d median_ms %d %.110s\n",
					s, strings.Split(stream, ",")[0], at, row.sent, len(row.took), row.failed, median.Milliseconds(), row.why)
			}
		}
	}
}
GO
must go build -C "$root" -o "$work/streams" "$work/streams.go"
timeout 200 "$calltree" devnet --dir net --ledgers a,b,c --members bank,"$(seq -s, -f m%g 20)" --seats 4 --scheme ed25519 >log 2>&1 &
until grep -qs 'are ready' log; do
  kill -0 $! 2>/dev/null || give_up "the devnet said: $(tail -n 1 log)"
  sleep 0.2
done
cat >t.star <<'STAR'
def go(ctx, to = ""):
    key = "k/" + ctx.id
    ctx.put(key, (ctx.get(key) or 0) + 1)
    if to:
        ctx.call(to + "/t.go", {})
method(go, takes = {"to": str}, any_member = True, called_by = ["a/t"])
STAR
for l in a b c; do must "$calltree" devnet deploy $l t.star; done
must "$calltree" devnet delay 20
others=()
for m in m{1..20}; do others+=("$m,a/t.go,40,0,58,0s,0s,{\"to\":\"c\"}"); done
[[ -n ${CONTROL:-} ]] || { sleep 8; for seat in 0 1 2 3; do "$calltree" devnet slow-disk c $seat 1200; done; } >slow.log 2>&1 &
must timeout 100 ./streams net 'bank,a/t.go,600,0,58,0s,0s,{"to":"b"}' "${others[@]}"
awk '$2 == "bank" && $4 % 3 == 0' out
read -r before refused late < <(awk '$2 == "bank" {
  if ($4 >= 3 && $4 < 8) before += $10 > 0 || $12 > 1000; else if ($4 >= 8) { refused += $10; late += $10 > 0 || $12 > 2000 }
} END { print before + 0, refused + 0, late + 0 }' out)
((before == 0)) || give_up "this machine does not carry bank's load alone"
((late < 3)) || { echo "FAULT: bank's deals were refused, or took over 2 s, in $late of 50 seconds. $refused were refused"; exit 1; }
echo "ok: bank's deals went on"
