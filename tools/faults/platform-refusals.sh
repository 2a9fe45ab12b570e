#!/bin/bash
# Kubernetes hands a pod its volume by the pod's group (fsGroup): every file gets that group and is open to it, and every folder gets the
# set-group-ID bit. A validator and a gateway must take keys that are kept so. Keys that are open to some other group, or to everyone,
# must still be refused. CONTROL=1 leaves the files private.
. "$(dirname "$0")/operator-common.inc"
need curl
hand_over() { chgrp -R 2000 "$@" && chmod -R g+rw "$@" && find "$@" -type d -exec chmod g+xs {} + || bad "cannot give away $*"; }
serves() { curl -sf -H "Authorization: Bearer $(cat net/members/alice.token 2>/dev/null)" '127.0.0.1:7411/v1/inbox?ledger=a' >answer; }
refuses() { ! show validator check a2 && grep -q 'open to other users' out; }

found a
behind gateway "$C" gateway --as alice
await 30 serves || bad "the gateway has not started: $(tail -n 2 gateway.log)"
stop gateway a2

[ -n "${CONTROL:-}" ] || hand_over a2 net
show validator check a2 || fault "validator check refuses keys that the pod's group may read: $(tail -n 2 out)"
start a2
show health a --as auditor --wait 60s || fault "the validator does not run with those keys: $(tail -n 2 a2.log out)"
behind gateway "$C" gateway --as alice
await 30 serves || fault "the gateway does not run with that key and token: $(tail -n 2 gateway.log)"
stop gateway a2

hand_over a2
chmod o+r a2/node.key
refuses || fault "a key that everyone may read is taken"
chmod o-r a2/node.key && chgrp 2001 a2/node.key
refuses || fault "a key that is open to a group which has not been given its folder is taken"
ok "keys that are open to the volume's group are taken, and those that are open to others are not"
