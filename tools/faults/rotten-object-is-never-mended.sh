#!/bin/bash
# Some bytes rot on the S3 server's own disk, in the oldest file of history. A server with checksums does not hand such an object out: it
# fails that one download, as a disk does with EIO. The validator takes this for an outage of the whole storage. It never copies those
# blocks from the others, and moves no more history off its disk. CONTROL=1: the same bytes are changed by a PUT, so the server gives
# them out, and the file is mended.
. "$(dirname "$0")/standalone.inc"
bucket; S3=http://$host:$((base + 8))/backups; prepare; ship_to_bucket v0; setting v0 local_history_mib 1; launch
fill 420
within 90 above v0 history_local_from_height 1 || bad "no history has left the disk"
name=$(s3 GET 'backups?list-type=2&prefix=bank' | grep -o 'bank/[^<]*/history/[^<]*' | head -1)
s3 GET backups/$name >sound || bad "cannot read $name"
signal TERM v0
python3 - <<'X' || bad "the object was not found on the server's disk"
import glob, os, sys
sound = open("sound", "rb").read()
piece = sound[100000:100064]
open("rotten", "wb").write(sound.replace(piece, bytes(64)))
found = bool(os.environ.get("CONTROL"))
for path in [] if found else glob.glob("weed/*.dat"):
    with open(path, "r+b") as volume:
        data, at = volume.read(), -1
        while (at := data.find(piece, at + 1)) >= 0:
            volume.seek(at); volume.write(bytes(64)); found = True
sys.exit(not found)
X
[ -z "$CONTROL" ] || s3 PUT backups/$name -H Content-Type:application/octet-stream --data-binary @rotten || bad "cannot write $name"
mended() { s3 GET backups/$name | cmp -s - sound; }
mended && bad "the server still has the object whole"
echo "the server answers $(s3 GET backups/$name -o got -w '%{http_code}, with %{size_download} bytes')"
start v0; healthy; from=$(metric v0 history_local_from_height); fill 420
well() { above v0 history_local_from_height $from && ! above v0 history_storage_failing 0 && ! above v0 history_from_height 1; }
within 130 well && ok "its history is whole again, and goes on leaving its disk"
"$C" health --as auditor; grep -i 'storage' v0.log | tail -2; du -sm v0/data/archive
above v0 backup_behind_seconds 10 && bad "the bucket takes no writes"
fault "the bucket works but for one object, which three other validators have; that is $(mended || echo not) mended, and the disk keeps all history from block $(metric v0 history_local_from_height) (before: $from)"
