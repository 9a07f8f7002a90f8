# Helpers for a service on loopback. Source it after lib.sh.
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef
(umask 077; mkdir keys; echo "$OFFSHOOT_SERVICE_TOKEN" > keys/token)
PORT=7410
api() { local path=$1; shift; curl -s -m 30 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "http://127.0.0.1:$PORT/v1/$path" "$@"; }
status() { api "runs/$1" | grep -o '"status": *"[a-z_]*"' | cut -d'"' -f4; }
message() { api "runs/$1" | sed -n 's/.*"message": *"\(\([^"\\]\|\\.\)*\)".*/\1/p'; }
has_ended() { api "runs/$1" | grep -q '"finished_at": *[0-9]'; }
submit() { "${PROGRAM:-$OFFSHOOT}" submit --service "http://127.0.0.1:$PORT" "$@" 2>> submit.log; }
serve() {  # Its data folder is data$PORT, and its process $LAST.
    bg "${PROGRAM:-$OFFSHOOT}" serve --data "data$PORT" --listen "127.0.0.1:$PORT" --token-file keys/token "$@" >> "serve$PORT.log" 2>&1
    until_ 'api runs -f'
}
stop() { kill "${2:--TERM}" "$1"; wait "$1" 2> /dev/null; }
within() { local end=$((SECONDS + $1)); until eval "$2" > /dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
REPLICA="--state s3://test/runs --database postgres://test@127.0.0.1/runs"
