#!/usr/bin/env bash
# Three ledgers, 50 ms apart, each keep one journal. Thirty deals a second each enter two of those, as late as they can, as the manual
# advises. No deal may be refused. CONTROL=1: all deals have one root. FORMAT=7 founds the ledgers in that format. RATE changes the load.
source "$(dirname "$0")/outside-common.inc"
need python3
up --ledgers b,c --direct=false ${FORMAT:+--format $FORMAT}
cat >book.star <<'END'
def enter(ctx, to = None):
    if to:
        ctx.call(to + "/book.enter", {})
    ctx.append("journal", ctx.id)
method(enter, takes = {"to": str}, any_member = True, called_by = ["a/book", "b/book", "c/book"])
END
for ledger in a b c; do q devnet deploy $ledger book.star; done
q devnet delay 50 ledgers
behind gateway.log "$C" gateway --as alice --listen 127.0.0.1:7411 --token-file token
await 20 'grep -qs ^Gateway gateway.log' || bad "the gateway: $(<gateway.log)"
python3 - >out <<'END'
import asyncio, collections, json, os, sys, time
token, rate, ended = open("token").read().strip(), int(os.environ.get("RATE", 30)), []
paths = "ab ac".split() if os.environ.get("CONTROL") else "ab bc ca ba cb ac".split()
async def deal(n):
    (root, other), began = paths[n % len(paths)], time.time()
    body = json.dumps({"id": f"d{n}", "method": root + "/book.enter", "args": {"to": other}})
    reader, writer = await asyncio.open_connection("127.0.0.1", 7411)
    writer.write(f"POST /v1/calls HTTP/1.0\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json\r\n"
                 f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
    ended.append((json.loads((await reader.read()).split(b"\r\n\r\n", 1)[1]).get("outcome"), time.time() - began))
    writer.close()
async def main():
    began, deals = time.time(), []
    for n in range(30 * rate):
        await asyncio.sleep(began + n / rate - time.time())
        deals.append(asyncio.create_task(deal(n)))
    await asyncio.gather(*deals)
asyncio.run(main())
outcomes, times = collections.Counter(outcome for outcome, _ in ended), sorted(took for _, took in ended)
print(f"{dict(outcomes)}, with a median of {times[len(times) // 2]:.1f} s and a p99 of {times[len(times) * 99 // 100]:.1f} s")
sys.exit(3 if outcomes["refused"] else 0 if set(outcomes) == {"committed"} else 2)
END
case $? in 0) echo "ok: $(<out)" ;; 3) fault "$(<out)" ;; *) bad "the load: $(<out)" ;; esac
