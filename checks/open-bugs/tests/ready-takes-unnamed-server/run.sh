#!/bin/bash
# A service's `ready` can pass against a different server of the same machine, if it doesn't name the port or the service already listens on another.
. "$(dirname "$0")/../lib.sh"
bg python3 -m http.server -b 127.0.0.1 8123 2> /dev/null; until_ ': < /dev/tcp/127.0.0.1/8123'
echo ': < /dev/tcp/127.0.0.1/8123' > probe
echo "treatment main() { sh('''bash $W/probe''', timeout: 20s, services: (web: (run: '''sleep 100''', ready: '''bash $W/probe'''))) }" > p.flow
! "$OFFSHOOT" run -q p.flow
