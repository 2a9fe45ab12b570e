#!/usr/bin/env bash
# Tests deploy/chart against a real kube-apiserver and controller manager. There is no kubelet, so no pod runs. In its place, the
# pods' own commands run here as processes, with folders for their volumes, and their readiness is set by hand.
#
# It needs calltree, etcd, kube-apiserver, kube-controller-manager, kubectl, helm, jq, curl and openssl, and ports 26000 to 26099.
set -euo pipefail
chart=$(realpath "$(dirname "$0")/../deploy/chart") work=$(mktemp -d)
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
cd "$work"
export KUBECONFIG=$work/kubeconfig HOME=$work XDG_CACHE_HOME=$work/cache XDG_CONFIG_HOME=$work/config no_proxy=127.0.0.1

fail() { tail -n 5 ./*.log >&2; echo "chart: $*" >&2; exit 1; }

await() {
  local deadline=$((SECONDS + 300))
  until "$@" >await.log 2>&1; do
    ((SECONDS < deadline)) || fail "gave up waiting for: $*"
    sleep 0.3
  done
}

# refused TEXT COMMAND...
refused() {
  ! "${@:2}" >refused.log 2>&1 || fail "this was allowed: ${*:2}"
  grep -q "$1" refused.log || fail "this was refused for another reason: ${*:2}"
}

start_kubernetes() {
  openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt 2>/dev/null
  local token
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >tokens.csv
  etcd --data-dir etcd --listen-client-urls http://127.0.0.1:26000 --advertise-client-urls http://127.0.0.1:26000 \
    --listen-peer-urls http://127.0.0.1:26001 >etcd.log 2>&1 &
  kube-apiserver --etcd-servers http://127.0.0.1:26000 --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port 26002 \
    --endpoint-reconciler-type none --service-cluster-ip-range 10.96.0.0/24 --tls-cert-file tls.crt --tls-private-key-file tls.key \
    --token-auth-file tokens.csv --authorization-mode RBAC --service-account-issuer test --service-account-key-file tls.key \
    --service-account-signing-key-file tls.key >apiserver.log 2>&1 &
  kubectl config set-cluster test --server https://127.0.0.1:26002 --certificate-authority tls.crt
  kubectl config set-credentials admin --token "$token"
  kubectl config set-context test --cluster test --user admin --namespace bank
  kubectl config use-context test
  await kubectl get --raw /readyz
  kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 >controllers.log 2>&1 &
  kubectl create namespace bank
  kubectl label namespace bank pod-security.kubernetes.io/enforce=restricted
} >/dev/null

# install RELEASE ROLE ADMIN-PORT FLAGS... also makes the pod's volumes, as a kubelet would for its fsGroup.
install() {
  helm install "$1" "$chart" --set "image=calltree,role=$2,adminPort=$3" "${@:4}" >/dev/null
  await kubectl get pod "$1-0"
  kubectl get pod "$1-0" -o json | sed "s|\([ \"]\)/calltree/|\1$work/$1/|g" >"$1.json"
  jq -r '.spec.containers[0].volumeMounts[].mountPath' "$1.json" | grep "^$work/" | xargs mkdir -p -m 2770
}

# container RELEASE KIND replaces the shell by the pod's first container of that kind.
container() {
  local words
  mapfile -d '' words < <(jq -j ".spec.$2[0] | ((.env // [])[] | .name + \"=\" + .value), (.command // [\"calltree\"])[], (.args // [])[]
    | . + \"\\u0000\"" "$1.json")
  exec env "${words[@]}" >>"$1.log" 2>&1
}

# probe RELEASE KIND
probe() {
  curl -sf "$(jq -r ".spec.containers[0] | .$2Probe.httpGet as \$get | .ports[] | select(.name == \$get.port)
    | \"http://127.0.0.1:\(.containerPort)\(\$get.path)\"" "$1.json")"
}

set_ready() {
  kubectl patch pod "$1" --subresource status -p "{\"status\": {\"phase\": \"Running\", \"conditions\": [{\"type\": \"Ready\", \"status\": \"$2\"}]}}"
} >/dev/null

budget_has() { [[ $(kubectl get pdb "$1" -o 'jsonpath={.status.currentHealthy}') == "$2" ]]; }

evict() {
  kubectl create --raw "/api/v1/namespaces/bank/pods/$1/eviction" -f - \
    <<<"{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\", \"metadata\": {\"name\": \"$1\"}}"
}

start_kubernetes

echo "Bad values are refused."
refused role helm template none "$chart" --set image=calltree
refused replicas helm template twice "$chart" --set image=calltree,role=validator,validator.replicas=2
refused notes helm template moved "$chart" --set image=calltree,role=validator,validator.settings.notes=data
refused tls.crt helm template open "$chart" --set image=calltree,role=gateway,service.network=network

echo "Four validators make their keys, wait for the genesis, and found a ledger."
preparing=() validators=()
for n in 1 2 3 4; do
  install v$n validator 260${n}2 --set "validator.name=v$n,validator.ledger=cash,validator.settings.archive_mib=2000000" \
    --set "validator.peerAddress=127.0.0.1:260${n}0,validator.apiAddress=127.0.0.1:260${n}1"
  mkdir v$n/validator/data/lost+found
  container v$n initContainers &
  preparing+=($!)
  await grep Waiting v$n.log
done
calltree member init inst01 network >/dev/null
cat >plan.toml <<END
name = "chart"
members = ["network/members/inst01.json"]
[[ledger]]
name = "cash"
contracts = {bank = 2}
validators = [$(printf '"v%d/validator/public.json", ' 1 2 3 4)]
END
calltree genesis assemble plan.toml network/genesis.pb >/dev/null 2>&1
for n in 1 2 3 4; do
  cp network/genesis.pb v$n/validator/
  wait "${preparing[n - 1]}"
  chmod -R g+rwX v$n
  container v$n containers &
  validators+=($!)
  await probe v$n liveness
  ((n > 2)) || ! probe v$n readiness || fail "v$n is ready with no quorum"
done
for n in 1 2 3 4; do await probe v$n readiness; done

echo "A validator's pod is not evicted, ready or not, and new values do not restart it."
set_ready v1-0 True
await budget_has v1 1
refused 'disruption budget' evict v1-0
set_ready v1-0 False
await budget_has v1 0
refused 'disruption budget' evict v1-0
uid() { kubectl get pod v1-0 -o 'jsonpath={.metadata.uid}'; }
set_ready v1-0 True
before=$(uid)
helm upgrade v1 "$chart" --reuse-values --set image=calltree:next >/dev/null
await kubectl wait statefulset v1 --for 'jsonpath={.status.observedGeneration}=2'
[[ $(uid) == "$before" ]] || fail "an upgrade has restarted the validator"

echo "It restarts with the same keys, but makes no new ones for old data."
kill "${validators[0]}" && wait "${validators[0]}"
keys=$(cksum v1/validator/*.key)
mv v1/validator kept && mkdir v1/validator && cp -a kept/data v1/validator
(container v1 initContainers) && fail "it has made new keys"
rm -r v1/validator && mv kept v1/validator
(container v1 initContainers)
[[ $(cksum v1/validator/*.key) == "$keys" && $(grep -c '^archive_mib = 2000000$' v1/validator/validator.toml) == 1 ]] ||
  fail "a restart has changed the keys or the settings"
container v1 containers &
await probe v1 readiness

echo "A gateway answers, and only one of its pods is evicted at a time."
(umask 077 && openssl rand -hex 16 >network/members/inst01.token)
install gate gateway 26052 --set 'secret=tls,service.network=network,service.port=26050,service.args={--as,inst01}'
tar -cf gate/first/network.tar -C network .
cp tls.* gate/secrets
(container gate initContainers)
container gate containers &
await probe gate readiness
curl -sSf --cacert tls.crt -H "Authorization: Bearer $(<network/members/inst01.token)" \
  'https://127.0.0.1:26050/v1/values?key=cash/bank/balance/inst01:0/USD' >/dev/null
await set_ready gate-1 True
set_ready gate-0 True
await budget_has gate 2
evict gate-0 >/dev/null
refused 'disruption budget' evict gate-1

echo "A connector and a mirror get their arguments, and say what they lack."
install core connector 26062 --set 'service.network=network,service.args={cash/core,--as,inst01,--postgres,postgres://127.0.0.1:26099/core}'
install books mirror 26072 --set 'service.network=network,service.args={--as,inst01,--postgres,postgres://127.0.0.1:26099/books}'
for release in core books; do
  cp gate/first/network.tar $release/first
  (container $release initContainers)
  (container $release containers) && fail "$release has run with no database"
done
jq -es '.[-1].cause | test("port")' core.log >/dev/null || fail "the connector does not miss its port"
jq -es '.[-1].cause | test("connect")' books.log >/dev/null || fail "the mirror does not miss its database"

echo "The volumes outlast their release."
helm uninstall v1 >/dev/null
await kubectl wait pod v1-0 --for delete
[[ $(kubectl get pvc keys-v1-0 data-v1-0 -o 'jsonpath={.items[*].spec.accessModes[0]}{.items[*].metadata.deletionTimestamp}') == \
  'ReadWriteOncePod ReadWriteOncePod' ]] || fail "the volumes are gone"
echo "chart: passed"
