#!/bin/bash
# A root is killed while it uploads a result to a cache in a bucket. Neither the `resume` that succeeds nor `cache drop --all`
# aborts that upload. Needs minio.
set -u
OFFSHOOT=${OFFSHOOT:?}
HERE=$(cd "$(dirname "$0")" && pwd)
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 250); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_REGION=us-east-1
s3() {
    curl -s --aws-sigv4 aws:amz:us-east-1:s3 -u test-key:test-secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
        -X "$1" "http://127.0.0.1:9000/$2" "${@:3}"
}
start_minio() {
    export MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off
    bg minio server minio --address 127.0.0.1:9000 --certs-dir certs > minio.log 2>&1; until_ 's3 PUT test -f'
}
start_minio; bg python3 "$HERE/gateway.py" 2> gateway.log; until_ 'curl -s 127.0.0.1:9001'
export AWS_ENDPOINT_URL=http://127.0.0.1:9001
echo 'treatment main() { sh("head -c 40M /dev/urandom", cache: true) on engine() | write("out") }' > p.flow
uploads() { s3 GET 'test?uploads=' -f | grep -o '<Key>[^<]*' | cut -c6-; }
try() {
    touch slow; bg "$OFFSHOOT" run -q p.flow --state $1 --cache s3://test/cache --lease 3s; until_ 'uploads | grep .'; sleep 1
    if [ $1 = killed ]; then { kill -9 $LAST; wait $LAST; } 2> /dev/null; bg "$OFFSHOOT" resume -q $1; fi
    rm slow; wait $LAST && "$OFFSHOOT" cache drop --all --cache s3://test/cache > said || exit 2; left=$(uploads)
}
try spared; [ -z "$left" ] || { echo "control, with no kill: $left"; exit 2; }
try killed; echo "expected no unfinished upload; got '$left'"; [ -z "$left" ]
