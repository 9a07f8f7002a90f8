#!/bin/bash
# A run fails inside the first file of a `write_files(retain:)`. Its download is refused.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
cat > p.flow <<'P'
treatment main(dir: String, start: String, stop: String) {
    read("source") | write("app")
    sh('''printf half-a-segment; sleep "$S"''', env: { S: start }, live: true) | file("0.ts") | write_files(dir, retain: 2)
    sh('''until [ -e "$STOP" ]; do sleep .1; done; exit 1''', env: { STOP: stop })
}
P
try() {  # DIR SECONDS_UNTIL_THE_FILE_ENDS
    rm -f app stop; echo old > source; local key=$SRANDOM
    submit() { timeout 60 "$OFFSHOOT" submit p.flow dir="$1" start="$2" stop="$W/stop" --key $key "${@:3}" 2> said; }
    id=$(submit "$@" --upload source) || { cat said; exit 99; }
    until_ "[ -e .offshoot/service/runs/$id/work/app ]"
    [ "$2" != 0 ] || until_ "[ -e .offshoot/service/runs/$id/work/$1/0.ts ]"
    until_ "\"\$OFFSHOOT\" status --json .offshoot/service/runs/$id/state | grep -E 'acknowledged_bytes\": *[1-9][0-9]'"
    echo edited > source; touch stop; submit "$@" --download .
    got="app: $(cat app 2> /dev/null), source: $(cat source)"; [ "$got" = "app: old, source: edited" ]
}
for dir in hls .; do try $dir 0 || { echo "the control: $got"; exit 99; }; done
failed=0
for dir in hls .; do try $dir 600 || { echo "$dir: expected app: old, source: edited; got $got; $(grep "isn't here" said)"; failed=1; }; done
exit $failed
