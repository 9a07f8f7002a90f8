#!/bin/bash
# A command with a signed URL fails under one replica, and its run succeeds under another. The first must lose the URL.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef; echo $OFFSHOOT_SERVICE_TOKEN > token
echo 'treatment main(go: String, url: String) { exec(["sh", "-c", "test -e $0", go, url]) }' > p.flow
start_postgres runs; start_s3; touch input
serve() {
    bg "$OFFSHOOT" serve --data "d$1" --listen "127.0.0.1:$1" --token-file token --database "$POSTGRES/runs" \
        --state s3://test/runs "${@:2}" >> "serve$1.log" 2>&1
    until_ "curl -sf -H 'Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN' 127.0.0.1:$1/v1/runs"
}
submit() { "$OFFSHOOT" submit --service "http://127.0.0.1:$1" "${@:2}" 2>> said; }
serve 7001; first=$LAST
given=(p.flow go="$W/go" 'url=https://host/file?signature=hunter2' --upload input --key once)
id=$(submit 7001 "${given[@]}") || exit 99
submit 7001 "${given[@]}" --wait; [ $? = 1 ] || exit 99
shell() { OFFSHOOT_LOCAL_STATE=$W/d7001/runs/$id/state "$OFFSHOOT" shell "s3://test/runs/$id" -- true 2>&1; }
said=$(shell) && grep -q hunter2 <<< "$said" || { echo "expected a shell for the failed command; got: $said"; exit 1; }
kill $first; wait $first; serve 7001 --roots 0; serve 7002
touch go; submit 7002 --resume "$id" --wait || exit 99
! said=$(shell) && grep -q 'key is gone' <<< "$said" || { echo "expected no shell after the success; got: $said"; exit 1; }
eventually '! grep -rq hunter2 d7001 d7002' || { echo "expected no signature after the success; got: $(grep -rl hunter2 d7001 d7002)"; exit 1; }
