#!/bin/bash
# Two replicas, an orchestrator and a host of an earlier release are upgraded with runs of every kind in PostgreSQL and a bucket: once
# one process at a time, and once all together. --releases finishes the old runs.
. "$(dirname "$0")/../lib.sh"
[ -x "${OFFSHOOT_25E31CF:-}" ] && [ -x "${OFFSHOOT_616DB0AB:-}" ] || { echo "it needs offshoot 0.3.0 and 0.4.0"; exit 99; }
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef
(umask 077; echo "$OFFSHOOT_SERVICE_TOKEN" > token)
start_postgres db7400 db7500 db7600; start_s3

cat > build.flow <<'FLOW'
treatment main(at: String, name: String, key: Secret) {
    read("source") | write("out/copy")
    let build = read("source") | sh('''
        [ ! -e "$AT/$NAME.fails" ]; echo "$NAME" >> "$AT/order"; sha256sum; printf %s "$KEY" | sha256sum
    ''', env: { AT: at, NAME: name, KEY: key }) on engine()
    build | write("out/sum")
    build | stdout()
}
FLOW
cat > train.flow <<'FLOW'
treatment main(at: String) {
    sh('''
        if [ -e ckpt/latest ]; then echo "from $(cat ckpt/latest)"; exit; fi
        if [ -e "$AT/upgraded" ]; then echo "from nothing"; exit; fi
        echo "step 100" > new; mv new ckpt/latest; sleep infinity
    ''', env: { AT: at }, checkpoint: ["ckpt/*"], freeze: false) on engine() | stdout()
}
FLOW
cat > deploy.flow <<'FLOW'
treatment main(at: String) {
    let build = sh('''echo "$SRANDOM" | tee app >> "$AT/built"''', env: { AT: at }, keep: ["app"]) on engine()
    let approver = approval("production", after: [build])
    sh('''cat app >> "$AT/deployed"; echo deploy >> "$AT/order"''',
        env: { AT: at }, files: build.files, once: true, after: [approver]) on engine()
}
treatment finally(at: String, status: String) { sh('''echo "$STATUS" >> "$AT/finally"''', env: { AT: at, STATUS: status }) }
FLOW
cat > once.flow <<'FLOW'
treatment main(at: String) {
    sh('''echo start >> "$AT/once"; seq 1000; until [ -e "$AT/upgraded" ]; do sleep .1; done; seq 1001 2000''',
        env: { AT: at }, once: true) on engine() | stdout()
}
FLOW

api() { local port=$1 path=$2; shift 2; curl -s -m 30 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "http://127.0.0.1:$port/v1/$path" "$@"; }
field() { api "$1" "runs/${id[$2]}" | grep -o "\"$3\": *\"[^\"]*" | cut -d'"' -f4; }  # PORT RUN NAME
has_ended() { api "$1" "runs/${id[$2]}" | grep -q '"finished_at": *[0-9]'; }
submit() { local program=$1 port=$2; shift 2; KEY=the-signing-key "$program" submit --service "http://127.0.0.1:$port" "$@"; }
build() { local name=$1; shift; submit "$@" ../build.flow at="$PWD" name="$name" key=env:KEY --upload source --key "$name"; }
expect() { [ "$2" = "$3" ] || { echo "$mode: expected $1 to be '${2//$'\n'/ }'; got '${3//$'\n'/ }'"; exit 1; }; }
stop() { kill "${pid[$1]}"; wait "${pid[$1]}" 2> /dev/null; }
orchestrator() {  # PROGRAM
    bg "$1" orchestrator --token-file ../token --listen "127.0.0.1:$base" --monitor "127.0.0.1:$((base + 1))" >> orchestrator.log 2>&1
    pid[orchestrator]=$LAST; until_ "curl -fs 127.0.0.1:$((base + 1))/health"
}
host() {  # PROGRAM
    : > host.log
    bg env OFFSHOOT_HOST_TOKEN="$(cat ../token)" "$1" host "tls://127.0.0.1:$base" --name host --scratch "$PWD/host" --releases host.releases >> host.log 2>&1
    pid[host]=$LAST; until_ 'grep joined host.log'
}
replica() {  # PROGRAM PORT
    bg "$1" serve --data "data$2" --listen "127.0.0.1:$2" --token-file ../token --database "$POSTGRES/db$base" --state "s3://test/$base" \
        --orchestrator "tls://127.0.0.1:$base" --orchestrator-token-file "$W/token" --releases "releases$2" >> "serve$2.log" 2>&1
    pid[$2]=$LAST; until_ "api $2 runs -f"
}
stop_root() {  # RUN
    local root; root=$(cat data*/runs/"${id[$1]}"/root.pid) && kill "$root" || exit 99
    until_ "! grep -E '^State:\s[^Z]' /proc/$root/status"
}

trial() {  # MODE FIRST_PORT EARLIER_PROGRAM
    mode=$1 base=$2 a=$(($2 + 2)) b=$(($2 + 3)) OLD=$3 PIDS=
    trap 'kill -9 $PIDS 2> /dev/null' EXIT
    declare -A id pid; mkdir "$base"; cd "$base"; head -c 1500000 /dev/urandom > source

    orchestrator "$OLD"; host "$OLD"; replica "$OLD" $a; replica "$OLD" $b
    touch failed.fails
    id[done]=$(build done "$OLD" $a) && id[failed]=$(build failed "$OLD" $b) &&
        id[train]=$(submit "$OLD" $a ../train.flow at="$PWD") &&
        id[deploy]=$(submit "$OLD" $b ../deploy.flow at="$PWD" --group production) &&
        id[cancelled]=$(build cancelled "$OLD" $a --group production) && id[queued]=$(build queued "$OLD" $a --group production) &&
        submit "$OLD" $b --cancel "${id[cancelled]}" > /dev/null || exit 99
    for wanted in done=succeeded failed=failed deploy=waiting cancelled=cancelled queued=queued; do
        until_ "[ \$(field $a ${wanted%=*} status) = ${wanted#*=} ]"
    done
    until_ "api $a runs/${id[train]}/logs | grep -i saved"
    builds='done failed queued new'

    if [ "$mode" = rolling ]; then
        id[once]=$(submit "$OLD" $a ../once.flow at="$PWD") || exit 99; until_ '[ -e once ]'
        stop orchestrator; orchestrator "$OFFSHOOT"
        # SIGTERM would drain the host, and so wait for the `once` command.
        kill -9 "${pid[host]}"; wait "${pid[host]}" 2> /dev/null; host "$OFFSHOOT"
        stop $a; replica "$OFFSHOOT" $a
        # Each release accepts a run from the other's client, and answers for the other's run.
        id[at-new]=$(build at-new "$OLD" $a) && id[at-old]=$(build at-old "$OFFSHOOT" $b) || exit 1
        until_ "has_ended $b at-new && has_ended $a at-old"; builds+=' at-new at-old'
        stop $b; replica "$OFFSHOOT" $b
        touch upgraded; stop_root train
    else
        stop $a; stop $b; stop_root train; stop host; stop orchestrator; touch upgraded
        orchestrator "$OFFSHOOT"; host "$OFFSHOOT"; replica "$OFFSHOOT" $a; replica "$OFFSHOOT" $b
    fi

    expect "the runs of the group" "waiting queued" "$(field $b deploy status) $(field $b queued status)"
    rm failed.fails
    submit "$OFFSHOOT" $a --resume "${id[failed]}" > /dev/null && submit "$OFFSHOOT" $a --approve "${id[deploy]}" &> /dev/null &&
        id[new]=$(build new "$OFFSHOOT" $b) || { echo "$mode: a resume, an approval or a new run was refused"; exit 1; }
    for name in "${!id[@]}"; do
        (until_ "has_ended $b $name") || { echo "$mode: the run '$name' is still $(field $b "$name" status)"; exit 1; }
        wanted=succeeded; [ "$name" != cancelled ] || wanted=cancelled
        expect "'$name' ($(field $b "$name" message))" $wanted "$(field $b "$name" status)"
    done
    sums=$(sha256sum < source; printf the-signing-key | sha256sum)
    for name in $builds; do
        group=; [ "$name" != queued ] || group=--group=production
        expect "the run of the key '$name'" "${id[$name]}" "$(build "$name" "$OFFSHOOT" $b $group)"
        expect "the stdout of '$name'" "$sums" "$(build "$name" "$OFFSHOOT" $b $group --download "got-$name" 2> download.log)"
        expect "the download of '$name'" "$sums" "$(cmp source "got-$name/out/copy" 2>&1 && cat "got-$name/out/sum")"
    done
    expect "what follows the checkpoint" "from step 100" "$(api $b "runs/${id[train]}/stdout")"
    expect "the answer for a graph that no longer compiles" 409 "$(api $b "runs/${id[train]}/graph" -o /dev/null -w '%{http_code}')"
    expect "the count of builds behind the approval" 1 "$(wc -l < built)"
    expect "what was deployed" "$(cat built)" "$(cat deployed)"
    expect "what finally was told" succeeded "$(cat finally)"
    expect "what ran, in order," "done deploy queued" "$(grep -xE 'done|deploy|cancelled|queued' order | xargs)"
    if [ "$mode" = rolling ]; then
        expect "the starts of the once command" start "$(cat once)"
        expect "its output" "$(seq 2000 | sha256sum)" "$(api $b "runs/${id[once]}/stdout" | sha256sum)"
    fi
    expect "the runs that changed their release" "" "$(grep -h 'changes its release' serve*.log)"
}

bg trial rolling 7400 "$OFFSHOOT_616DB0AB"; trials=$LAST
bg trial together 7500 "$OFFSHOOT_616DB0AB"; trials+=" $LAST"
bg trial rolling 7600 "$OFFSHOOT_25E31CF"; trials+=" $LAST"
for trial in $trials; do wait $trial || exit; done
echo "every run is whole after each upgrade"
