#!/bin/bash
# If a service with s3:// state has its data on a disk without extended attributes, a run that has an `append` succeeds, but none of its outputs can be downloaded: "written on another machine, or after this folder's backup".
. "$(dirname "$0")/../lib.sh"
start_s3; echo 0123456789abcdef0123 > token; chmod 600 token; export OFFSHOOT_SERVICE_TOKEN=$(cat token)
cat > p.flow <<'F'
treatment main() {
    sh("seq 1000") | append("log")
    sh("seq 10") | write("app")
}
F
attempt() { # the file system of the data folder
    mkdir $1; mount -t $1 disk $1 || exit 99
    bg "$OFFSHOOT" serve --data $1/data --token-file token --state s3://test/$1 >> log 2>&1; until_ "curl -s http://127.0.0.1:7410/"
    timeout 60 "$OFFSHOOT" submit p.flow --download got-$1 2>said; code=$?; kill $LAST; wait $LAST; umount -l $1
    got="exit $code, $(cat got-$1/* 2>/dev/null | wc -l) lines"
}
attempt tmpfs; [ "$got" = "exit 0, 1010 lines" ] || { echo "control: $got"; exit 99; }
attempt ramfs; echo "expected exit 0, 1010 lines; got $got: $(tail -1 said)"; [ "$got" = "exit 0, 1010 lines" ]
