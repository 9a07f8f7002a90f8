#!/bin/bash
# A root is killed while `retain` removes an object on MinIO. That request arrives after the resumed run has put the next file of
# that name, and takes it, though the playlist names it. Needs minio.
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
cat > p.flow <<'F'
treatment main(out: String, at: String) {
    range(8) | each(n => sh('''
        until [ $N = 0 ] || grep -q $(((N - 1) % 6)).ts "$AT/lists"; do sleep .1; done
        until [ $N -lt 6 ] || [ -e "$AT/go" ]; do sleep .1; done
        echo $N
    ''', env: { N: n, AT: at }) | file("{n % 6}.ts"), width: 1)
        | playlist("list", 2, w => join(w.paths, " "))
        | write_files(out, retain: 4)
}
F
try() {
    : > lists; rm -f held go
    bg "$OFFSHOOT" run -q p.flow out=s3://test/$1 at="$W" --state $1; until_ 'test -e held'; kill -9 $LAST; wait $LAST 2> /dev/null
    touch go; timeout 25 "$OFFSHOOT" resume -q $1; rc=$?
    list=$(s3 GET test/$1/list -f) missing=
    for name in $list; do s3 GET test/$1/$name -f > segment || missing+=$name; done
}
try lost; [ "$rc $list $missing" = "0 0.ts 1.ts " ] || { echo "control, where it never arrives: $rc $list $missing"; exit 2; }
try late; echo "expected every segment of the playlist '$list' to be there; got exit $rc, and missing: ${missing:-none}"
[ -z "$missing" ]
