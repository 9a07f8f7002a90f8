#!/bin/bash
# A command with a signed URL fails under one replica, and its run succeeds under another. The first keeps the URL.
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
kill $first; wait $first; serve 7001 --roots 0; serve 7002
touch go; submit 7002 --resume "$id" --wait || exit 99
eventually '! grep -rq hunter2 d7001 d7002' || { echo "expected no signature after the success; got: $(grep -rl hunter2 d7001 d7002)"; exit 1; }
