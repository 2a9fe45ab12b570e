#!/bin/bash
# Node keys are in SoftHSM, and the program is examples/hsm, or the one that HSM names. Each token forgets its session once, one after
# another, as a network HSM does at a restart. A validator that exits is started again, as by systemd. Each must sign again.
# CONTROL=1: no token restarts. It needs softhsm2, opensc and gcc. Run it from the root of a checkout.
checkout=$PWD
source tools/faults/standalone.inc
BIN=${HSM:-$d/hsm}; [ -n "$HSM" ] || go build -C "$checkout/examples/hsm" -o "$BIN" . || bad "examples/hsm does not build"
cat >token.c <<'X'
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
typedef unsigned long word;
enum { closeSession = 13, signInit = 42, functions = 68 };
static struct list { word version; void *function[functions]; } *soft, own;
static word forgetfulSignInit(word session, void *mechanism, word key) {
  if (unlink(getenv("RESTARTED")) == 0) ((word (*)(word))soft->function[closeSession])(session);
  return ((word (*)(word, void *, word))soft->function[signInit])(session, mechanism, key);
}
word C_GetFunctionList(struct list **list) {
  word failure = ((word (*)(struct list **))dlsym(dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW), "C_GetFunctionList"))(&soft);
  own = *soft; own.function[signInit] = forgetfulSignInit; *list = &own;
  return failure;
}
X
gcc -shared -fPIC -o token.so token.c || bad "no gcc"
mkdir tokens; echo "directories.tokendir = $d/tokens" >softhsm2.conf
export SOFTHSM2_CONF=$d/softhsm2.conf PKCS11_PIN=1234 PKCS11_MODULE=$d/token.so RESTARTED=$d/never
softhsm2-util --init-token --free --label t --so-pin 5678 --pin 1234 >/dev/null || bad "no token"
for v in $seats; do
  pkcs11-tool --module /usr/lib/softhsm/libsofthsm2.so --pin 1234 --keypairgen --key-type EC:edwards25519 --label $v &>/dev/null || bad "no key"
done
init() { port=$((port + 3))
  q validator init $1 --name $1 --ledger bank --peer-address $host:$port --api-address $host:$((port + 1)) --key $1; }
start() { local v; for v; do RESTARTED=$d/$v.restarted "$BIN" validator $v 2>>$v.log & pid[$v]=$!; sleep 1; done; } # SoftHSM can fail two logins at once.
supervise() { local v until=$((SECONDS + $1))
  while ((SECONDS < until)); do sleep 3; for v in $seats; do kill -0 ${pid[$v]} 2>/dev/null || start $v; done; done; }
prepare; launch; deposit
for v in v1 v2; do [ -n "$CONTROL" ] || touch $v.restarted; supervise 21; done
[ ! -e v1.restarted -a ! -e v2.restarted ] || bad "a token was not used"
q validator check v0 --help; pkcs11-tool --module /usr/lib/softhsm/libsofthsm2.so --pin 1234 -O &>/dev/null || bad "the token is down"
"$BIN" call bank/cash.deposit '{"account":"bob","amount":1}' --as bob --timeout 20s &>called && "$BIN" health --as auditor --wait 20s &>out &&
  ok "every validator signs again"
"$BIN" health --as auditor 2>&1 | cut -c1-250 | tail -n 8
fault "the tokens are sound, and their validators neither sign nor exit. A call says: $(tail -n 1 called)"
