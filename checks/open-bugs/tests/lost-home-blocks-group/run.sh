#!/bin/bash
# A group's run waits for an approval as its service moves to replicas. That machine is lost. No cancel ever ends the run.
. "$(dirname "$0")/service.sh"
start_servers
cat > ask.flow <<'F'
treatment main() { exec(["true"], once: true, after: [approval("production")]) }
F
echo 'treatment main() { exec(["true"], once: true) }' > next.flow
ask() { submit 7001 ask.flow --group "$1" --lease 2s; }
serve 7001; moved=$(ask moved) || exit 2
until_ "[ \$(status 7001 $moved) = waiting ]"; stop $LAST
serve 7001 $REPLICA; first=$LAST; native=$(ask native) || exit 2
until_ "[ \$(status 7001 $native) = waiting ]"
serve 7002 $REPLICA; stop $first -KILL; rm -rf d7001
try() {  # GROUP ID
    submit 7002 --cancel "$2" > /dev/null || exit 2
    next=$(submit 7002 next.flow --group "$1" --supersede) || exit 2
    for _ in $(seq 75); do has_ended 7002 "$next" && break; sleep 1; done
    echo "$1: the cancelled run is $(status 7002 "$2"), and the next is $(status 7002 "$next")"
    has_ended 7002 "$next"
}
try native "$native" || exit 2
try moved "$moved"
