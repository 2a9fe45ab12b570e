#!/usr/bin/env bash
# A program is part of the way through a long statement when its ledger is cut. Its own cursor is in a block that was kept, but it gets
# `foreign_cursor`, with a place to resume that is AHEAD of it. It resumes there, as errors.md says, and silently misses payments that stand.
# Both SDKs do so. It needs the built SDK in sdk/typescript or in $SDK. CONTROL=1: the programs have read it all before the cut.
root=$PWD sdk=${SDK:-$PWD/sdk/typescript} CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
await() { for _ in $(seq $((5 * $1))); do grep -qs "$2" "$3" && return; sleep .2; done; false; }
[ -f "$sdk/dist/src/index.js" ] || give_up "build the SDK in sdk/typescript first"

cat >books.mjs <<END
import { existsSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, loadSigner, LostCursorError, Trust } from "$sdk/dist/src/index.js";
const [trust, auditor] = [await Trust.load("net/genesis.pb"), await loadSigner("auditor", "net/members/auditor.key")];
const client = new Client({ trust });
let [booked, from, paused] = [[], undefined, false];
for (let round = 0; round < 3; round++) {
  try {
    for await (const sheet of client.statement(auditor, "a/t/bob", { from })) {
      [booked, from] = [booked.concat(sheet.changes), sheet.to.cursor];
      if (paused || (process.env.CONTROL && sheet.more)) continue;
      console.log("PAUSED at", from);
      for (paused = true; !existsSync("open"); ) await sleep(200);
      trust.accept(readFileSync("a.cut", "utf8"));
    }
  } catch (error) {
    if (!(error instanceof LostCursorError)) throw error;
    console.log("told to resume at", (from = error.resume));
    booked = booked.filter(({ height }) => height < parseInt(from));
  }
}
console.log("BOOKED", booked.length);
END
mkdir program
cat >program/main.go <<'END'
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	c := client.New(client.Config{Trust: must(receipt.Load("net/genesis.pb"))})
	auditor := client.Signer{Name: "auditor", Key: must(identity.ReadKey("net/members/auditor.key"))}
	var booked []client.Change
	var period client.Period
	paused := false
	for range 3 {
		for sheet, err := range c.Statement(context.Background(), auditor, "a/t/bob", period) {
			if lost, ok := errors.AsType[*client.LostCursorError](err); ok {
				period.From.Cursor = lost.Resume()
				fmt.Println("told to resume at", lost.Resume())
				booked = slices.DeleteFunc(booked, func(c client.Change) bool { return c.Height >= lost.Resume().Height })
				break
			}
			booked, period.From.Cursor = append(booked, must(sheet, err).Changes...), sheet.To.Cursor
			if paused || os.Getenv("CONTROL") != "" && sheet.More {
				continue
			}
			for fmt.Println("PAUSED at", sheet.To.Cursor); !paused; time.Sleep(200 * time.Millisecond) {
				_, err := os.Stat("open")
				paused = err == nil
			}
			must(0, c.Trust().Merge(must(receipt.Load("net/checkpoint.json"))))
		}
	}
	fmt.Println("BOOKED", len(booked))
}
END
sed 's|^module .*|module example.test/books|' "$root/go.mod" >program/go.mod
cp "$root/go.sum" program
must go mod edit -C program -require harbourline.example/calltree@v0.0.0 -replace harbourline.example/calltree="$root"
must go build -C program -o ../books .

found a
count=8000
seq -f '{"id":"INVOICE-%050g","method":"a/t.fund"}' $count >payments.jsonl
run call a/t.fund --as bob
run batch $(named payments.jsonl a/bob) --parallel 256
await_shipment a
storage_fails
run call a/t.go '{"path": []}' --as bob
timeout 250 node books.mjs >typescript 2>&1 &
timeout 250 ./books >go 2>&1 &
await 60 PAUSED typescript && await 60 PAUSED go || give_up "$(cat typescript go)"
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none && confirm
run health --as auditor --wait 90s
touch open
await 90 BOOKED typescript && await 90 BOOKED go || give_up "$(cat typescript go)"
run statement a/t/bob --as auditor --json
standing=$(grep -c '"change"' out)
grep . typescript go
grep -qx "BOOKED $standing" typescript && grep -qx "BOOKED $standing" go || fault "$standing payments stand, and the books lack some"
echo "ok: the books have all $standing payments"
