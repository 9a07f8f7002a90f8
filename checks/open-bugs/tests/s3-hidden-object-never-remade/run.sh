#!/bin/bash
# If a hidden object of an unfinished run is removed from the bucket, no resume ever succeeds, though its command could run again.
. "$(dirname "$0")/../lib.sh"
start_s3
cat > p.flow <<'F'
treatment main(out: String, go: String) {
    let gate = sh('''until [ -e "$GO" ]; do sleep .1; done''', env: { GO: go })
    { sh('''sleep 2; head -c 6000000 /dev/zero''') } on engine() | write("{out}/video", after: [gate])
}
F
# NAME WHICH-OBJECTS-GO. The staged uploads go in both cases.
try() {
    bg "$OFFSHOOT" run -q p.flow out=s3://test/$1 go="$W/$1.go" --state $1.state --lease 2s 2> err
    sleep 3; until_ "s3ls $1 | grep -q offshoot"; sleep 3; kill -9 $LAST; wait $LAST 2> killed
    s3 GET "test?uploads=" | grep -o '<UploadId>[^<]*' | cut -c11- | while read -r id; do echo "aborting an upload"; s3 DELETE "test/$1/video?uploadId=$id"; done
    for key in $(s3ls $1 | grep -F "/$2"); do s3 DELETE test/$key; done
    touch $1.go; got=
    for _ in 1 2 3; do timeout 20 "$OFFSHOOT" resume -q $1.state 2> err; last=$?; got+="$last "; done
    size=$(s3 GET test/$1/video -f | wc -c); echo "$1: resumes exit with $got; $size bytes. $(head -1 err)"; [ "$last $size" = "0 6000000" ]
}
try uploads none || exit 99
try cleaned .offshoot
