#!/bin/bash
# The item of a `stop_early` search has given its result to `first()`, and a second search inside it is still at work. The run
# is cancelled. That search fails in its `try`, and every `resume` then stands still for ever. Left alone, the run succeeds.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
cat > p.flow <<'END'
treatment main(at: String) {
    range(2) | each(n => {
        let probe = try {
            range(2) | each(m => {
                sh('''touch "$AT/began"; until test -e "$AT/go"; do sleep .1; done; exit 1''', env: { AT: at })
                bytes("mirror")
            }, stop_early: true) | take(5) | count()
        }
        concat(bytes("found\n"), bytes("{probe.ok}"))
    }, stop_early: true) | lines() | first() | bytes() | write("out")
}
END
touch go; "$OFFSHOOT" run -q p.flow at="$W" --timeout 15s && grep -q found out || exit 2
rm go began out
"$OFFSHOOT" run -q p.flow at="$W" --state state --timeout 20s & root=$!
for _ in $(seq 150); do test -e began && break; sleep .1; done
sleep 1; kill $root; wait $root; [ $? = 130 ] || exit 2
touch go; "$OFFSHOOT" resume -q state --timeout 10s < /dev/null; code=$?
echo "resume: exit $code"; [ $code = 0 ] && grep -q found out
