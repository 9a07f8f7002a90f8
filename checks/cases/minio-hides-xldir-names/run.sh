#!/bin/bash
# On MinIO, what is saved in a folder whose name ends in `__XLDIR__` never comes back from a glob. The run that saves it must fail.
. "$(dirname "$0")/../lib.sh"
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_REGION=us-east-1
bg env HOME="$W" MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --address 127.0.0.1:9000 store > minio.log 2>&1
until_ "curl -sf --aws-sigv4 aws:amz:us-east-1:s3 -u test-key:test-secret -H x-amz-content-sha256:UNSIGNED-PAYLOAD -X PUT $AWS_ENDPOINT_URL/test"
echo 'treatment main(from: String, to: String) { read_files("{from}/**") | write_files(to) }' > p.flow
save() {
    mkdir -p "$1/$2"; echo 1 > "$1/top"; echo 2 > "$1/$2/inner"
    "$OFFSHOOT" run -q p.flow from="$1" to="s3://test/$1" 2> log
}
save control a__OTHER__ && "$OFFSHOOT" run -q p.flow from=s3://test/control to=back && diff -r control back || exit 2
save tree a__XLDIR__; code=$?
echo "expected exit 1, and the object's name; got exit $code: $(cat log)"
[ $code = 1 ] && grep -q 'tree/a__XLDIR__/inner`, but leaves it out' log || exit 1
saves() { echo "treatment main() { \"1\" | bytes() | $1 }" > p.flow; "$OFFSHOOT" run -q p.flow 2> log; }
for sink in 'write("s3://test/one/aEND")' 'write("s3://test/deep/aEND/x")' 'file("x") | write_files("s3://test/above/aEND/b")'; do
    saves "${sink/END/__OTHER__}" || { cat log; exit 2; }
    saves "${sink/END/__XLDIR__}"; code=$?
    echo "expected exit 1 from $sink; got exit $code: $(cat log)"
    [ $code = 1 ] && grep -q '__XLDIR__.*`, but leaves it out' log || exit 1
done
