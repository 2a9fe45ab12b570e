#!/usr/bin/env bash
# A Go program names its own name server, by setting net.DefaultResolver. The client does not use it, and reaches no validator.
# It needs root, and runs on a loopback of its own. CONTROL=1: the program changes the old resolver in place.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --mount --net bash "$0" "$@"
SEATS=4 CALLTREE=${1:-${CALLTREE:-}} root=${SDK:-$PWD}
source "$(dirname "$0")/cuts.inc"
must ip link set lo up
echo 'nameserver 127.0.0.53' >resolv.conf
must mount --bind resolv.conf /etc/resolv.conf
python3 - <<'END' &
import socket
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
s.bind(("127.0.0.1", 8600))
while True:
    asked, asker = s.recvfrom(512)
    question = asked[12:asked.index(0, 12) + 5]
    answer = bytes.fromhex("c00c000100010000003c00047f000001") if question[-3] == 1 else b""
    s.sendto(asked[:2] + bytes([0x85, 0x80, 0, 1, 0, bool(answer), 0, 0, 0, 0]) + question + answer, asker)
END
new_validator() {
  port=$((port + 2))
  run validator init "$1" --name "$1" --ledger "$2" --peer-address 127.0.0.1:$port --api-address api.bank.test:$((port + 1)) "${@:3}"
  sed -i -E "s/^(peer|api)_listen = '[^']*:/\1_listen = '127.0.0.1:/" "$1/validator.toml"
}
echo '127.0.0.1 api.bank.test' >hosts
must mount --bind hosts /etc/hosts
found a
: >hosts
mkdir program && cd program || exit 2
cat >main.go <<END
package main

import (
	"context"
	"fmt"
	"net"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
)

func main() {
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("udp", "127.0.0.1:8600") }
	if "${CONTROL:-}" == "" {
		net.DefaultResolver = new(net.Resolver)
	}
	net.DefaultResolver.PreferGo, net.DefaultResolver.Dial = true, dial
	trust, _ := receipt.Load("../net/genesis.pb")
	key, _ := identity.ReadKey("../net/members/bob.key")
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	call := client.Call{Method: "a/t.fund", Signers: []client.Signer{{Name: "bob", Key: key}}}
	_, err := client.New(client.Config{Trust: trust}).Do(ctx, call)
	fmt.Println(err)
}
END
sed 's|^module .*|module example.test/program|' "$root/go.mod" >go.mod
cp "$root/go.sum" .
must go mod edit -require harbourline.example/calltree@v0.0.0 -replace harbourline.example/calltree="$root"
must go run .
grep -qx '<nil>' "$work/out" || fault "the call got: $(tail -n 1 "$work/out")"
echo "ok: the call has committed"
