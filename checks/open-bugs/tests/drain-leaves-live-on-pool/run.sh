#!/bin/bash
# `drain` never moves a `live` command with `restart` that runs on a pool, although it exits with 0.
. "$(dirname "$0")/../lib.sh"
try() {
    cat > p.flow <<END
treatment main(at: String) {
    range(1) | each(n => sh('''
        [ ! -e "\$AT/started" ] || exit 0
        touch "\$AT/started"; echo one; sleep 600
    ''', env: { AT: at }, live: true, restart: true) on $1) | append("feed")
}
END
    rm -rf state started feed; bg timeout 25 "$OFFSHOOT" run -q p.flow at="$W" --state state 2> said
    until_ 'grep one feed'; "$OFFSHOOT" drain state 1 > /dev/null || exit 2
    wait $LAST
}
try 'engine()' || { echo "control, on an engine of its own: it did not move"; exit 2; }
try 'pool(size: 2)' || { echo "expected the command to move; it stayed on the drained engine until the run was stopped"; exit 1; }
