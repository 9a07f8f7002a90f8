#!/bin/bash
# A proxy changes the same byte of an object each time. Read through `chunks`, that is saved with exit 0. Needs minio.
. "$(dirname "$0")/../lib.sh"
export no_proxy='*' HOME=$W AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9001 AWS_REGION=us-east-1
bg env MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --address 127.0.0.1:9000 data > minio.log 2>&1; disown
bg python3 "$HERE/relay.py" 2> relay.log; disown; until_ 's3 PUT test -f'
{ echo amount=100; head -c 10000000 /dev/zero; } > object; s3 PUT test/object -f -T object || exit 99
echo 'treatment main() { read("s3://test/object") | chunks(4MiB) | each(it => it.data | exec(["cat"]) on engine()) | write("out") }' > p.flow
touch armed always; "$OFFSHOOT" run -q p.flow 2> log || exit 0
echo "expected amount=100, or a failure; got $(head -n 1 out)"; cmp -s object out
