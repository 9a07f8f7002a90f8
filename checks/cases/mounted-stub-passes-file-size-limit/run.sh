#!/bin/bash
# An engine may not make a file as large as a `mounted` object, as under `ulimit -f`. Such a file takes no disk, and
# 0.3.0 mounted it, but the run now fails with "File too large". Needs minio.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000
export MINIO_UPDATE=off MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret
bg minio server --address 127.0.0.1:9000 minio > minio.log 2>&1
until_ 's3 PUT test -f'
echo 'treatment main() { random_bytes(40000000) | write("s3://test/film") }' > put.flow
echo 'treatment main() { exec(["md5sum", "film"], mounted: read_files("s3://test/film")) on engine() | stdout() }' > p.flow
"$OFFSHOOT" run -q put.flow && "$OFFSHOOT" run -q p.flow || exit 2
(ulimit -f 15000; "$OFFSHOOT" run -q p.flow) || exit 1
