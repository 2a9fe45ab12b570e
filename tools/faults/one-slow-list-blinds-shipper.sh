#!/usr/bin/env bash
# The S3 server pauses once, for 25 s, and all is well again. Then the bucket is emptied. The shipper, which "lists its storage every 15 s",
# must ship a new checkpoint or warn, and must not say at a clean stop that its backup has all its blocks. CONTROL=1: there is no pause.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
# s3_up starts SeaweedFS on loopback, with a bucket at $bucket whose keys are in $work/s3.keys.
s3_up() {
  command -v weed >/dev/null || give_up "there is no weed on the PATH"
  local p=$((RANDOM % 2000 * 4 + 10000)) # It names its sockets after its ports.
  mkdir -p weed && echo "tester not-a-secret" >s3.keys && chmod 600 s3.keys
  echo '{"identities": [{"name": "tester", "credentials": [{"accessKey": "tester", "secretKey": "not-a-secret"}], "actions": ["Admin"]}]}' >weed/ids.json
  weed server -dir weed -ip $host -ip.bind $host -master.telemetry=false -master.volumeSizeLimitMB 256 -volume.max 64 -s3 -s3.config weed/ids.json \
    -s3.port.iceberg 0 -filer.localSocket $work/weed/f -s3.localSocket $work/weed/s -s3.port $p -master.port $((p + 1)) \
    -volume.port $((p + 2)) -filer.port $((p + 3)) >weed.out 2>&1 &
  weed=$! bucket=http://$host:$p/backups
  for _ in $(seq 120); do s3 PUT "" >/dev/null; s3 PUT /probe -d x >/dev/null && s3 DELETE /probe && return; sleep .5; done
  give_up "weed has not started: $(tail -n 3 weed.out)"
}
s3() { curl -sf -m 20 --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 -u tester:not-a-secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X "$1" "$bucket$2" "${@:3}"; }

s3_up
found a
stop a0
sed -i "s,^backup = .*,backup = '$bucket'\nbackup_credentials = '$work/s3.keys'," a0/validator.toml
start a0
await_shipment a
if [ -z "${CONTROL:-}" ]; then
  kill -STOP $weed
  sleep 25
  kill -CONT $weed
  sleep 10
fi
run recover a0 --dry-run
for key in $(s3 GET '' | grep -o '<Key>[^<]*' | cut -c6-); do s3 DELETE "/$key"; done
sleep 60
says health --as auditor
if grep backup out; then echo "ok: health warns" && exit 0; fi
stop $(folders a)
said=$(grep backup a0.log | tail -n 1)
wipe $(folders a)
says recover $(folders a) || fault "health had no warning a minute later, the clean stop logged $said, and recover said: $(tail -n 1 out)"
echo "ok: the backup was shipped again"
