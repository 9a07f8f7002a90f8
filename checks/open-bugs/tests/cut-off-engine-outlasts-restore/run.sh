#!/bin/bash
# A data folder is restored from a backup that lacks a group's running deployment. That has a lease longer than the
# orchestrator's `--reap-after`, and its host is silent, so nobody knows of its engine. It writes the older version last.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
cat > p.flow <<'F'
treatment main(at: String, version: String) {
    sh('''
        touch "$AT/deploying-$V"
        until [ -e "$AT/finish-$V" ]; do sleep 0.1; done
        echo "$V" >> "$AT/deployed"
    ''', env: { AT: at, V: version }, once: true) on engine()
}
F
URL=tls://127.0.0.1:7400
bg "$OFFSHOOT" orchestrator --token-file keys/token --listen 127.0.0.1:7400 --reap-after 2s > orchestrator.log 2>&1
host() { bg "$OFFSHOOT" host $URL --token-file keys/token --scratch "$W/host$SECONDS" >> host.log 2>&1; agent=$LAST; }
host
up() { serve --orchestrator $URL --orchestrator-token-file keys/token; }
deploy() { submit p.flow at="$at" version=$1 --group production --lease $2 --grace 1s; }
try() {  # LEASE_OF_THE_FORGOTTEN_RUN
    at=$W/$1; mkdir "$at"; touch "$at/finish-v2"; PORT=$((PORT + 1))
    up; stop $LAST; cp -a data$PORT "$at/backup"
    up; deploy v1 $1 > /dev/null || exit 99; until_ "[ -e $at/deploying-v1 ]"; service=$LAST
    kill -STOP $agent; host; stop $service
    mv data$PORT "$at/damaged"; cp -a "$at/backup" data$PORT; up
    new=$(deploy v2 3s); within 45 "has_ended $new" && [ "$(status $new)" = succeeded ] || { echo "v2 wasn't deployed"; exit 99; }
    touch "$at/finish-v1"; within 3 "grep -q v1 $at/deployed"; got=$(xargs < "$at/deployed"); stop $LAST; [ "$got" = v2 ]
}
try 3s || { echo "the control, with equal leases, deployed $got"; exit 99; }
try 120s; verdict=$?
echo "expected v2 to be deployed last; got: $got"; [ $verdict = 0 ]
