#!/bin/bash
# An engine may not make a file as large as a `mounted` object, as under `ulimit -f`. Such a file takes no disk, and
# 0.3.0 mounted it, but the run now fails with "File too large". Needs minio.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000
export MINIO_UPDATE=off MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret
mkdir -p minio/test; bg minio server --address 127.0.0.1:9000 minio > minio.log 2>&1
until_ 'curl -sf 127.0.0.1:9000/minio/health/ready'
echo 'treatment main() { random_bytes(40000000) | write("s3://test/film") }' > put.flow
echo 'treatment main() { exec(["md5sum", "film"], mounted: read_files("s3://test/film")) on engine() | stdout() }' > p.flow
"$OFFSHOOT" run -q put.flow && "$OFFSHOOT" run -q p.flow || exit 2
(ulimit -f 15000; "$OFFSHOOT" run -q p.flow) || exit 1
