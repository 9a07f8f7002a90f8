#!/bin/bash
# A byte changes on its way to or from SeaweedFS and MinIO. No damaged object is saved, and no damaged download is used or kept.
. "$(dirname "$0")/../lib.sh"
export HOME=$W no_proxy=127.0.0.1; unset XDG_CACHE_HOME
yes MARK | head -c 12M > large; head -c 100K large > small; { echo a MARK; head -c 24M /dev/zero; } > early
shows() { echo "$server: $1: $(tail -n 1 log)"; exit 1; }
run() {  # WHAT-TO-SPOIL BODY [OPTION...]
    echo "treatment main() { $2 }" > p.flow; touch $1; rm -rf out state
    AWS_ENDPOINT_URL=$relay "$OFFSHOOT" run -q p.flow --state state "${@:3}" 2> log; code=$?
    [ $1 = nothing ] || [ ! -e $1 ] || [ -e always ] || { echo "$server: no byte was changed in $2"; exit 99; }
    return $code
}
saves() {  # KEY FILE BODY [OPTION...]
    run spoil-request "${@:3}" && s3 GET "test/$1" | cmp -s - $2 || shows "$1 wasn't sent again"
}
gives() {  # FILE BODY
    run spoil-answer "$2 | write(\"out\")" && cmp -s out $1 || shows "a damaged download wasn't fetched again in $2"
}
refuses() {  # BODY
    run spoil-answer "$1 | write(\"out\")"; [ $? = 1 ] && [ ! -e out ] && grep -q damaged log || shows "a damaged download passed in $1"
    "$OFFSHOOT" resume -q state 2> log; [ $? != 0 ] && [ ! -e out ] || shows "\`resume\` carried on after the damage in $1"
}
resumed() {  # WHAT-TO-SPOIL BODY. The root is killed in the middle of the download.
    echo "treatment main() { $2 | write(\"out\") }" > p.flow; touch $1 hold; rm -rf out state events
    AWS_ENDPOINT_URL=$relay bg "$OFFSHOOT" run -q p.flow --state state --events events 2> log
    until_ 'grep output_acknowledged events | grep -E "\"bytes\":[0-9]{5}"'; kill -9 $LAST; wait $LAST 2> /dev/null; rm hold
    [ $1 = nothing ] || [ ! -e $1 ] || { echo "$server: no byte was changed in $2"; exit 99; }
    AWS_ENDPOINT_URL=$relay "$OFFSHOOT" resume -q state 2> log
}
compares_across_roots() {  # BODY
    resumed nothing "$1" || shows "a sound download was refused after \`resume\` in $1"
    ! resumed spoil-answer "$1" && [ ! -e out ] && grep -qE 'damaged|different data' log || shows "\`resume\` passed earlier damage in $1"
}
try() {
    server=$1; rm -f port; bg python3 "$HERE/relay.py" > port 2> relay.log; until_ '[ -s port ]'; relay=http://127.0.0.1:$(cat port)
    saves plain large 'read("large") | write("s3://test/plain")'
    saves shed large 'read("large") | write("s3://test/shed")' --memory 64MiB
    saves live/small small 'read_files("small") | write_files("s3://test/live", retain: 5)'
    saves own small 'read("small") | write("s3://test/own")'
    s3 PUT test/in/large -f -T large && s3 PUT test/little/small -f -T small || exit 99
    run nothing 'range(1) | each(n => sh("head -c 6M /dev/zero") on engine()) | write("s3://test/joined")'
    s3 PUT test/copied -f -H 'x-amz-copy-source: test/plain' > /dev/null || exit 99
    for key in joined copied plain; do
        run nothing "read(\"s3://test/$key\") | write(\"out\")" || shows "the sound object $key was refused"
    done
    gives small 'read("s3://test/little/small")'
    gives small 'read("s3://test/own")'
    for option in files shared; do
        gives large "exec([\"cat\", \"large\"], $option: read_files(\"s3://test/in/*\")) on engine()"
        run nothing "exec([\"cat\", \"large\"], $option: read_files(\"s3://test/in/*\")) on engine() | write(\"out\")"
        cmp -s out large || shows "the host has kept a damaged download"
    done
    refuses 'read("s3://test/in/large")'
    refuses 'read_files("s3://test/in/*") | tar()'
    refuses 'read_files("s3://test/in/*") | each(it => it.data | exec(["cat"]) on engine())'
    s3 PUT test/long/early -f -T early || exit 99
    compares_across_roots '{ read("s3://test/long/early") } on engine()'
    compares_across_roots '{ read_files("s3://test/long/*") | tar() } on engine()'
    compares_across_roots 'read_files("s3://test/long/*") | each(it => { it.data | skip(1) } on engine())'
}
start_s3; try SeaweedFS
export MINIO_ROOT_USER=test-key MINIO_ROOT_PASSWORD=test-secret MINIO_UPDATE=off MINIO_BROWSER=off AWS_ENDPOINT_URL=http://127.0.0.1:9000
bg minio server data --address 127.0.0.1:9000 --certs-dir certs > minio.log 2>&1; until_ 's3 PUT test -f'
try MinIO
