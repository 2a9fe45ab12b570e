#!/usr/bin/env bash
# The first of two name servers is down, so each look-up takes 5 s. `review` then names the wrong leaver, and `prepare` binds no version,
# so that its draft is rejected for good. Both servers are mocks, on a loopback of its own. It needs root. CONTROL=1 keeps both up.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --mount --net bash "$0" "$@"
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
must ip link set lo up
cat >dns.py <<'END'
import os, select, socket
servers = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in "ab"]
for last, s in zip((53, 54), servers):
    s.bind(("127.0.0.%d" % last, 53))
while True:
    for s in select.select(servers, [], [])[0]:
        asked, asker = s.recvfrom(512)
        if s is servers[0] and os.path.exists("dead"):
            continue
        question = asked[12:asked.index(0, 12) + 5]
        answer = bytes.fromhex("c00c000100010000003c00047f000001") if question[-3] == 1 else b""
        s.sendto(asked[:2] + bytes([0x85, 0x80, 0, 1, 0, bool(answer), 0, 0, 0, 0]) + question + answer, asker)
END
python3 dns.py &
printf 'nameserver 127.0.0.53\nnameserver 127.0.0.54\n' >resolv.conf
must mount --bind resolv.conf /etc/resolv.conf
for _ in {1..100}; do getent hosts x.bank.test >/dev/null && break || sleep 0.1; done
new_validator() {
  port=$((port + 2))
  run validator init "$1" --name "$1" --ledger "$2" --peer-address "$1.bank.test:$port" --api-address "$1.bank.test:$((port + 1))"
  sed -i -E "s/^(peer|api)_listen = '[^']*:/\1_listen = '127.0.0.1:/" "$1/validator.toml"
  [ ! -f net/genesis.pb ] || cp net/genesis.pb "$1"
}

found a
echo '# A comment.' >>t.star
decree contract t --source t.star
cp -r net earlier
new_validator second a
decree rotation 3 second/public.json
start second
until grep -q 'keys have been erased' a3.log; do
  ((SECONDS < 60)) || give_up "the seat did not change hands"
  sleep 1
done
new_validator third a
run propose rotation a 3 third/public.json --as auditor --out next.proposal
[ -n "${CONTROL:-}" ] || touch dead
wrong=
if says review next.proposal --network earlier && ! grep -q 'in place of  second' out; then
  wrong+="review says$(grep 'in place of' out), but second has the seat. "
fi
if says prepare a/t.go '{"path": []}' --signers bob --id INV-1 --out one.call && ! says submit one.call --as bob; then
  wrong+="A draft that was just prepared got: $(tail -n 1 out)"
fi
[ -z "$wrong" ] || fault "$wrong"
echo "ok: the leaver and the version are right"
