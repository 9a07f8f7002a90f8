#!/bin/bash
# No file of a service, and no dump of its database, may show a succeeded run's signed URL. A run that 0.4.0 left queued is
# covered too, as is any hash. Its parameters must still serve a rerun, after the key has been replaced.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
OLD=${OFFSHOOT_616DB0AB:-}; [ -x "$OLD" ] || exit 99
mkdir site; echo content > site/file
bg python3 -u -m http.server --bind 127.0.0.1 --directory site 7100 > server 2>&1; until_ 'curl -f 127.0.0.1:7100/file'
echo 'treatment main(signature: String) { read("http://127.0.0.1:7100/file?sig={signature}") | stdout() }' > p.flow
stored() { if [ "$1" = 7001 ]; then sqlite3 d7001/queue.db "$2"; else psql -XAt "$POSTGRES/runs" -c "SET search_path = offshoot" -c "$2"; fi; }
succeeds() { until_ "has_ended $1 $2"; [ "$(api "$1" "runs/$2/stdout")" = content ] || { api "$1" "runs/$2"; exit 1; }; }
trial() {  # PORT OPTION...
    local port=$1; echo aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa > keys; set -- "$@" --secrets-key-file keys
    PROGRAM=$OLD serve "$@" --concurrency 0; old=$(PROGRAM=$OLD submit "$port" p.flow signature=q7Zr0w-old --key old) || exit 99; stop $LAST
    stored "$port" 'SELECT json FROM submissions' | grep -q q7Zr0w || { echo "the control, 0.4.0, has no plain parameter"; exit 99; }
    serve "$@"; new=$(submit "$port" p.flow "signature=q7Zr0w-$port") || exit 99
    succeeds "$port" "$old"; succeeds "$port" "$new"
    (until_ "! stored $port 'SELECT json FROM submissions' | grep q7Zr0w && ! grep -rqa q7Zr0w d$port") ||
        { echo "expected the signature nowhere; it is in the database or: $(grep -rla q7Zr0w "d$port" | xargs)"; exit 1; }

    last_keys() { stored "$port" "SELECT value FROM settings WHERE name LIKE 'parameters%'"; }
    before=$(last_keys); printf '%s\n' bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb "$(cat keys)" > next; mv next keys
    until_ '[ "$(last_keys)" != "$before" ]'; last_keys > two-keys; sed -i 2d keys
    [ "$(submit "$port" p.flow signature=q7Zr0w-old --key old)" = "$old" ] || { echo "expected the key to give its run"; exit 1; }
    submit "$port" p.flow signature=other --key old 2>&1 | grep -q 'another request' || { echo "expected other parameters to be refused"; exit 1; }
    keyed=$(submit "$port" p.flow signature=1 --key new); succeeds "$port" "$keyed"
    [ "$(submit "$port" p.flow signature=1 --key new)" = "$keyed" ] && ! submit "$port" p.flow --key new signature=2 ||
        { echo "expected a new key to give its run, and only with its parameters"; exit 1; }
    ! stored "$port" 'SELECT digest FROM runs' | grep -E '[0-9a-f]{64}' || { echo "expected no hash of any parameters"; exit 1; }
    api "$port" "runs/$old/program" | grep -q signature=q7Zr0w-old || { echo "expected the API to give the parameters"; exit 1; }
    succeeds "$port" "$(api "$port" "runs/$new/rerun" --json '{}' | jq -r .id)"
    [ "$(grep -c "sig=q7Zr0w-$port" server)" -ge 2 ] || { echo "expected the rerun to have the parameter"; exit 1; }
    stop $LAST
}
go_back() {  # PORT OPTION...
    local port=$1; set -- "$@" --secrets-key-file keys --concurrency 0
    serve "$@"; until_ '[ "$(last_keys)" != "$(cat two-keys)" ]'; stop $LAST
    PROGRAM=$OLD serve "$@"; PROGRAM=$OLD submit "$1" p.flow signature=q7Zr0w-back > /dev/null || exit 99; stop $LAST
    stored "$1" 'SELECT json FROM submissions' | grep -q q7Zr0w-back || exit 99
    serve "$@"
    (until_ "! stored $1 'SELECT json FROM submissions' | grep q7Zr0w") ||
        { echo "expected what 0.4.0 stored after a return to it to be encrypted"; exit 1; }
}
trial 7001
start_postgres runs; start_s3; trial 7002 --database "$POSTGRES/runs" --state s3://test/runs
go_back 7002 --database "$POSTGRES/runs" --state s3://test/runs
