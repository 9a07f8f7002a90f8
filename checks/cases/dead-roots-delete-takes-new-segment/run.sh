#!/bin/bash
# A root is killed while `retain` removes an object on MinIO. That request may arrive after the resumed run has put the next file of
# that name, and take it, though the playlist names it. So that name is refused. Needs minio.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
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
treatment main(out: String, at: String, names: Int) {
    range(8) | each(n => sh('''
        until [ $N = 0 ] || grep -q $(((N - 1) % NAMES)).ts "$AT/lists"; do sleep .1; done
        until [ $N -lt 6 ] || [ -e "$AT/go" ]; do sleep .1; done
        echo $N
    ''', env: { N: n, AT: at, NAMES: names }) | file("{n % names}.ts"), width: 1)
        | playlist("list", 2, w => join(w.paths, " "))
        | write_files(out, retain: 4)
}
F
try() {
    : > lists; rm -f held go
    bg "$OFFSHOOT" run -q p.flow out=s3://test/$1 at="$W" names=$2 --state $1; until_ 'test -e held'; kill -9 $LAST; wait $LAST 2> /dev/null
    touch go; "$OFFSHOOT" resume -q $1 2> log; rc=$?
    list=$(s3 GET test/$1/list -f) missing=
    for name in $list; do s3 GET test/$1/$name -f > segment || missing+=$name; done
}
try lost 8; [ "$rc $list $missing" = "0 6.ts 7.ts " ] || { echo "control, with names that don't come again: $rc $list $missing"; exit 2; }
try late 6; echo "expected a refusal, and every segment of the playlist '$list'; got exit $rc, and missing: ${missing:-none}"
[ -z "$missing" ] && [ $rc != 0 ] && grep -q '0.ts` again' log
