#!/bin/bash
# On MinIO, what is saved in a folder whose name ends in `__XLDIR__` never comes back from a glob. Both runs exit with 0.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_REGION=us-east-1
bg env HOME="$W" MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --address 127.0.0.1:9000 store > minio.log 2>&1
until_ "curl -sf --aws-sigv4 aws:amz:us-east-1:s3 -u test-key:test-secret -H x-amz-content-sha256:UNSIGNED-PAYLOAD -X PUT $AWS_ENDPOINT_URL/test"
echo 'treatment main(from: String, to: String) { read_files("{from}/**") | write_files(to) }' > p.flow
round_trip() {
    mkdir -p "$1/$2"; echo 1 > "$1/top"; echo 2 > "$1/$2/inner"
    "$O" run -q p.flow from="$1" to="s3://test/$1" && "$O" run -q p.flow from="s3://test/$1" to="$1.back" || return 0
    diff -r "$1" "$1.back"
}
round_trip control a__OTHER__ && [ -d control.back ] || exit 2
round_trip tree a__XLDIR__
