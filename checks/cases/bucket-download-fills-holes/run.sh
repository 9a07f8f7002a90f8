#!/bin/bash
# With the state in a bucket, a sparse output is downloaded with all of its zeros.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_REGION=us-east-1
bg env HOME="$W" MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --address 127.0.0.1:9000 store > minio.log 2>&1
until_ "curl -sf --aws-sigv4 aws:amz:us-east-1:s3 -u test-key:test-secret -H x-amz-content-sha256:UNSIGNED-PAYLOAD -X PUT $AWS_ENDPOINT_URL/test"
cat > p.flow <<'F'
treatment main() { sh('''echo boot > disk.img; for at in $(seq 99); do truncate -s ${at}M disk.img; echo $at >> disk.img; done; truncate -s 100M disk.img''', keep: ["disk.img"]).files | write_files("out") }
F
fetch() {
    bg "$O" serve --data "$1.data" --listen "127.0.0.1:$2" "${@:3}" > /dev/null 2>&1; until_ "test -s $1.data/token"
    "$O" submit p.flow --service "http://127.0.0.1:$2" --token-file "$1.data/token" --download "$1" 2> /dev/null || exit 2
    kib=$(du -k "$1/out/disk.img" | cut -f1); echo "$1: the download takes $kib KiB"; ((kib < 10000))
}
fetch control 7410 || exit 2
fetch bucket 7411 --state s3://test/runs && cmp {control,bucket}/out/disk.img
