#!/bin/bash
# Behind a proxy that hides SeaweedFS's name, an upload is aborted while its only part is on the way. The run succeeds, and the
# object has no mode or time. Needs weed.
# SeaweedFS names Unix sockets in /tmp after its ports, so two cases must differ.
set -u
OFFSHOOT=${OFFSHOOT:?}
HERE=$(cd "$(dirname "$0")" && pwd)
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 250); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
until p=$((1100 + SRANDOM % 1500 * 4)); exec {lock}> "/tmp/seaweedfs-$p.lock"; flock -n $lock; do :; done
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9001 AWS_REGION=us-east-1
s3() {
    curl -s --aws-sigv4 aws:amz:us-east-1:s3 -u test-key:test-secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
        -X "$1" "http://127.0.0.1:$p/$2" "${@:3}"
}
echo '{"identities":[{"name":"t","credentials":[{"accessKey":"test-key","secretKey":"test-secret"}],
    "actions":["Admin","Read","Write","List"]}]}' > s3.json; mkdir weed
bg weed server -dir=weed -ip=127.0.0.1 -ip.bind=127.0.0.1 -s3 -s3.config=s3.json -s3.port.iceberg=0 \
    -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 -volume.max=16 -volume.minFreeSpace=0 \
    -filer.localSocket=f.sock -s3.localSocket=s.sock -s3.port=$p -master.port=$((p + 1)) \
    -volume.port=$((p + 2)) -filer.port=$((p + 3)) > weed.log 2>&1
until_ 's3 PUT test -f'; until_ 's3 PUT test/probe -f -d x && s3 PUT test/probe -f -d x'
bg python3 "$HERE/gateway.py" $p 2> gateway.log; until_ 'curl -s 127.0.0.1:9001'
cat > p.flow <<'F'
treatment main(out: String) { sh("seq 200000 > app; chmod 755 app", keep: ["app"]).files | write_files(out) }
F
try() {
    rm -f halfway; touch slow $1; bg timeout 20 "$OFFSHOOT" run -q p.flow out=s3://test/$1; until_ 'test -e halfway'; sleep 1
    id=$(s3 GET "test?prefix=$1&uploads=" | grep -o '<UploadId>[^<]*' | cut -c11-)
    s3 DELETE "test/$1/app?uploadId=$id" -f || exit 2
    rm slow; wait $LAST; rc=$?; labels=$(s3 GET test/$1/app -o app -D - | grep -ci '^x-amz-meta-')
}
try show; [ $rc = 0 ] && [ $labels -gt 0 ] || { echo "control, with the name passed on: exit $rc, $labels labels"; exit 2; }
try hide; echo "expected a failure, or an object with metadata; got exit $rc and $labels labels"; [ $rc != 0 ] || [ $labels -gt 0 ]
