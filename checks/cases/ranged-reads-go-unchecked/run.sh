#!/bin/bash
# An object has a SHA-256, and one byte of it is changed on the way. Read through `chunks`, or from an object of several
# parts, the wrong byte must not be saved. What a checksum covers is downloaded once. Needs minio, openssl and python3.
. "$(dirname "$0")/../lib.sh"
export no_proxy='*' HOME=$W AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT_URL=http://127.0.0.1:9001 AWS_REGION=us-east-1
bg env MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --address 127.0.0.1:9000 data > minio.log 2>&1; disown
bg python3 "$HERE/relay.py" 2> relay.log; disown; until_ 's3 PUT test -f'
yes amount=100 | head -c 25000000 > object
s3 PUT test/whole -f -T object -H "x-amz-checksum-sha256: $(openssl dgst -sha256 -binary object | base64)" || exit 99
in_parts() {  # KEY MEBIBYTES...
    key=$1; shift; id=$(s3 POST "test/$key?uploads=" | grep -o '<UploadId>[^<]*' | cut -c11-); parts= number=0 done=0
    for size; do
        dd if=object of=part bs=1M skip=$done count=$size status=none; number=$((number + 1)) done=$((done + size))
        s3 PUT "test/$key?partNumber=$number&uploadId=$id" -f -T part || exit 99
        parts+="<Part><PartNumber>$number</PartNumber><ETag>$(md5sum < part | cut -c-32)</ETag></Part>"
    done
    s3 POST "test/$key?uploadId=$id" -f -o completed -d "<CompleteMultipartUpload>$parts</CompleteMultipartUpload>" || exit 99
}
in_parts even 5 5 5 5 5; in_parts uneven 8 5 12; in_parts balanced 6 5 7 6
downloads() { awk '{ sum += $1 } END { print int(sum / 25000000) }' lengths; }
run() {
    echo "treatment main() { $1 | write(\"out\") }" > p.flow; rm -f out; : > lengths
    if ! "$OFFSHOOT" run -q p.flow --no-cache 2> log; then got=refused; elif cmp -s object out; then got=right; else got=wrong; fi
}
try() {  # DOWNLOADS AFTER-DAMAGE STEPS
    run "$3"; downloads=$(downloads)
    [ $got$downloads = right$1 ] || { echo "expected the right bytes in $1 downloads; got $got in $downloads: $3 $(cat log)"; exit 1; }
    touch armed; run "$3"; [ ! -e armed ] || { echo "no byte was changed: $3"; exit 99; }
    [ $got = $2 ] || { echo "expected damage to leave it $2; got $got: $3"; exit 1; }
}
try 2 right 'read("s3://test/whole") | chunks(4MiB) | each(piece => piece.data | exec(["cat"]) on pool(size: 2))'
try 1 refused 'read("s3://test/whole")'
try 1 refused 'read("s3://test/even")'
try 2 right 'read("s3://test/uneven")'
try 2 right 'read("s3://test/balanced")'
run 'exec(["cat", "even"], files: read_files("s3://test/eve*")) on engine()'
[ $got$(downloads) = right1 ] || { echo "a tree's object was fetched twice, or is $got"; exit 1; }
