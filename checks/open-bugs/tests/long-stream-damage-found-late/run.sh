#!/bin/bash
# One byte of a long download changes on the way. The run fails at the object's end, but a command has had the byte. Needs minio.
. "$(dirname "$0")/../lib.sh"
export no_proxy='*' HOME=$W AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9001 AWS_REGION=us-east-1
bg env MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --address 127.0.0.1:9000 data > minio.log 2>&1; disown
bg python3 "$HERE/relay.py" 2> relay.log; disown; until_ 's3 PUT test -f'
yes amount=100 | head -c 60000000 > object; s3 PUT test/object -f -T object || exit 99
echo 'treatment main(to: String) { read("s3://test/object") | exec(["dd", "of={to}"]) }' > p.flow
touch armed; "$OFFSHOOT" run -q p.flow to="$W/got" 2> log; [ ! -e armed ] || { echo "no byte was changed"; exit 99; }
echo "expected no damaged line to reach the command; got $(grep -c amount=900 got)"; ! grep -q amount=900 got
