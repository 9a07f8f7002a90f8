# Helpers for an orchestrator and its hosts on loopback. Source it after lib.sh.
export OFFSHOOT_TOKEN=0123456789abcdef0123456789abcdef
URL=tls://127.0.0.1:7400
orchestrator() { bg "$OFFSHOOT" orchestrator --listen 127.0.0.1:7400 --monitor 127.0.0.1:7401 "$@" >> orchestrator.log 2>&1; ORCHESTRATOR=$LAST; }
has_joined() { curl -s 127.0.0.1:7401/hosts | tr -d ' \n' | grep -q "\"name\":\"$1\""; }
host() { local name=$1; shift; bg "$OFFSHOOT" host $URL --name "$name" --scratch "$W/host-$name" "$@" >> hosts.log 2>&1; until_ "has_joined $name"; }
