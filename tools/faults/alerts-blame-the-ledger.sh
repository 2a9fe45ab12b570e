#!/bin/bash
# deploy/alerts.yml says that "each rule needs only one validator's metrics, since an operator may see no others". Prometheus runs those
# rules on v1 alone. v0 ships a sound backup, yet NoBackup ("nobody ships a backup of the ledger") is raised, for good.
# CASE=stalled: v1 alone is cut off while the ledger commits, and LedgerStalled ("fewer than a quorum can reach each other") pages.
# It needs prometheus on the PATH. CONTROL=1: v0 is watched, and nobody is cut off.
rules=$PWD/deploy/alerts.yml docs=$PWD/docs/monitoring.md
. "$(dirname "$0")/standalone.inc"
command -v prometheus >/dev/null || bad "there is no prometheus on the PATH"
prepare; mkdir v0/backups; setting v0 backup "'backups'"; q validator backup-init v0; launch; within 60 above v0 backup_height 0 || bad "nothing was shipped"
own=v1; [ -z "$CONTROL" ] || own=v0
alert=NoBackup meaning='nobody ships a backup of the ledger'
if [ "$CASE" = stalled ]; then alert=LedgerStalled meaning='fewer than a quorum can reach each other'
  [ -n "$CONTROL" ] || { signal TERM v1; setting v1 peer_listen "'$host:28901'"; setting v1 proxy "'$host:28902'"; start v1; }; fi
printf 'global: {scrape_interval: 5s, evaluation_interval: 5s}\nrule_files: [%s]\nscrape_configs: [{job_name: calltree, static_configs: [{targets: ["%s"]}]}]\n' \
  "$rules" "$(sed -n "s/^admin_listen = '\(.*\)'/\1/p" $own/validator.toml)" >prometheus.yml
prometheus --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address $host:28900 >prometheus.log 2>&1 & pid[prometheus]=$!
sleep 55; deposit 5
ask() { curl -s --noproxy '*' -m 10 http://$host:28900/api/v1/query --data-urlencode "query=$1"; }
ask calltree_height | grep -q bank || bad "Prometheus has no metrics: $(tail -1 $own.log)"
state=$(ask "ALERTS{alertname=\"$alert\"}" | grep -o '"alertstate":"[a-z]*' | cut -d'"' -f4)
[ -n "$state" ] || ok "$alert is not raised"
grep -qF "| \`$alert\` | $meaning |" "$docs" || ok "$alert no longer claims that"
fault "the ledger commits and its backup is at block $(metric v0 backup_height), but $alert is $state, which means that $meaning"
