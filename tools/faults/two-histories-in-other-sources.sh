#!/usr/bin/env bash
# The machines are put back, and both histories confirm something. The first is left only in the source that FROM names, and LONGER
# says which has more blocks. SECOND is what the second has confirmed. recover must not choose.
SEATS=${SEATS:-4} UNSHIPPED=1 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
run prepare a/t.fund --id DRAFT --signers bob,auditor --out d.call
crash $all
mkdir images && cp -a $all net images
start $all
run health --as auditor --wait 60s
[ "${LONGER:-first}" != first ] || sleep 15
for i in $(seq $([ "${LONGER:-first}" = first ] && echo 60 || echo 1)); do run call a/t.fund --as bob --id "FIRST-$i" --receipt receipts; done
crash $all
run validator backup a0 first.tar.gz
mv a1 first
rm -rf $all net cache && mv images/* .
start $all
run health --as auditor --wait 60s
case ${SECOND:-call} in
call) run call a/t.fund --as bob --id SECOND ;;
withdrawal) run withdraw d.call --as bob ;;
removal) decree removal bob ;;
esac
[ "${LONGER:-first}" = first ] || sleep 15
crash $all
case ${FROM:-file} in file) from="--from first.tar.gz" ;; folder) from="--from first" ;; receipts) from="--receipts receipts" ;; esac
says recover $all $from --cut a.cut && { cut -c1-200 out; fault "recover has chosen a history"; }
grep -q 'two histories' out || fault "recover says: $(tail -n 2 out)"
echo "ok: recover does not choose"
