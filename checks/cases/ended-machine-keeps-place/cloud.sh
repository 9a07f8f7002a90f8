#!/bin/bash
# A cloud in the working folder. A machine ends with its engine, like a container that is run with `--rm`.
mkdir -p machines
case $1 in
start) cat > "ticket-$2"
    (OFFSHOOT_TICKET_FILE=$PWD/ticket-$2 "$OFFSHOOT" engine & echo $! > "machines/$2"; wait; rm "machines/$2") >> engines.log 2>&1 & ;;
stop) kill -9 "$(cat "machines/$2")"; true ;;
list) ls machines ;;
esac
