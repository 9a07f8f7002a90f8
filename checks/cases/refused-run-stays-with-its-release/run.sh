#!/bin/bash
# A service of 0.4.0 is upgraded without --releases, and refuses a run that had begun and one that was queued. Once it has that
# release's program, `resume` must finish both, and run no `once` command again.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
OLD=${OFFSHOOT_616DB0AB:-}; [ -x "$OLD" ] || exit 99
cat > p.flow <<'FLOW'
treatment main(at: String) {
    let first = sh('''echo >> "$AT.starts"; echo first''', env: { AT: at }, once: true)
    let saved = first | append("{at}.out")
    sh('''touch "$AT.began"; until [ -e "$AT.go" ]; do sleep .1; done''', env: { AT: at }, after: [saved])
}
FLOW
trial() {  # PORT OPTION...
    local port=$1 name; declare -A id
    PROGRAM=$OLD serve "$@" --concurrency 1
    for name in begun queued; do id[$name]=$(PROGRAM=$OLD submit "$port" p.flow at="$W/all/$port-$name" --lease 2s) || exit 99; done
    until_ "[ -e all/$port-begun.began ]"; stop $LAST; kill -9 "$(cat "d$port/runs/${id[begun]}/root.pid")" || exit 99
    touch "all/$port-"{begun,queued}.go

    serve "$@"
    for name in begun=failed queued=invalid; do
        local run=${id[${name%=*}]}; until_ "has_ended $port $run"
        [ "$(status "$port" "$run")" = "${name#*=}" ] && api "$port" "runs/$run" | grep -q 'Finish it with offshoot 0.4.0' ||
            { echo "expected a refusal, $name; got: $(api "$port" "runs/$run")"; exit 1; }
    done
    stop $LAST

    mkdir -p releases/0.4.0; cp "$OLD" releases/0.4.0/offshoot; serve "$@" --releases releases
    for name in begun queued; do
        submit "$port" --resume "${id[$name]}" --wait > said 2>&1 && [ "$(cat "all/$port-$name.out") $(wc -l < "all/$port-$name.starts")" = "first 1" ] ||
            { echo "expected 0.4.0 to finish the $name run; got: $(xargs < said)"; exit 1; }
    done
    stop $LAST; rm -r releases
}
mkdir all; trial 7001
start_postgres runs; start_s3
trial 7002 --database "$POSTGRES/runs" --state s3://test/runs --shared-path "$W/all"
