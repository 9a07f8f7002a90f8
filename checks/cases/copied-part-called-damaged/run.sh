#!/bin/bash
# A sound object of under 5 MiB that SeaweedFS made by copying a range is refused as damaged.
. "$(dirname "$0")/../lib.sh"
start_s3
head -c 4194304 /dev/urandom > source; head -c 3145728 source > piece; s3 PUT test/source -f -T source || exit 99
want=$(sha256sum < piece | cut -d' ' -f1)
echo 'treatment main(key: String) { read("s3://test/{key}") | sha256() | bytes() | stdout() }' > p.flow
send() { s3 PUT "$1?$2" -i -T piece; }
# Some releases of curl sign these two headers in the wrong order.
copy() {
    now=$(date -u +%Y%m%dT%H%M%SZ); scope=${now:0:8}/us-east-1/s3/aws4_request
    lines=("host:${AWS_ENDPOINT_URL#*//}" x-amz-content-sha256:UNSIGNED-PAYLOAD x-amz-copy-source:/test/source x-amz-copy-source-range:bytes=0-3145727 x-amz-date:$now)
    names=$(IFS=';'; echo "${lines[*]%%:*}")
    hash=$({ printf '%s\n' PUT "/$1" "$2" "${lines[@]}" '' "$names"; printf UNSIGNED-PAYLOAD; } | sha256sum | cut -c-64)
    mac=$(printf AWS4test-secret | od -An -tx1 | tr -d ' \n')
    for part in ${scope//\// } "$(printf '%s\n' AWS4-HMAC-SHA256 $now $scope $hash)"; do
        mac=$(printf %s "$part" | openssl dgst -sha256 -mac HMAC -macopt hexkey:$mac -r | cut -c-64)
    done
    curl -s -X PUT "$AWS_ENDPOINT_URL/$1?$2" "${lines[@]/#/-H}" \
        -H "Authorization: AWS4-HMAC-SHA256 Credential=test-key/$scope, SignedHeaders=$names, Signature=$mac"
}
# Makes an object of one part, and reads it.
try() {
    key=$1
    id=$(s3 POST "test/$key?uploads=" | grep -o '<UploadId>[^<]*' | cut -c11-)
    etag=$($key test/$key "partNumber=1&uploadId=$id" | grep -io 'etag[:>].*' | grep -o '[0-9a-f]\{32\}' | head -1)
    s3 POST "test/$key?uploadId=$id" -o /dev/null -H 'Content-Type: application/xml' \
        -d "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>\"$etag\"</ETag></Part></CompleteMultipartUpload>"
    s3 GET test/$key | cmp -s - piece || { echo "the store doesn't have $key"; exit 99; }
    got=$("$OFFSHOOT" run p.flow key=$key 2> said)
}
try send; [ "$got" = "$want" ] || { echo "control, with an uploaded part: $(cat said)"; exit 99; }
try copy
echo "expected its hash; got: $got $(grep ^error said | cut -c1-150)"; [ "$got" = "$want" ]
