#!/bin/bash
# A run of 0.3.0 doesn't save a `repeatable` build before it asks for an approval. `resume` must not deploy another.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
cat > p.flow <<END
treatment main() {
    let build = range(3) | each(n => sh('''cat "$W/tool"; seq 500000''', repeatable: true), width: 1)
    let approved = approval("release", after: [build | count()], timeout: 1h)
    build | sh('''cat > "$W/deployed"''', after: [approved], once: true)
}
END
echo approved > tool
bg "$OLD" run p.flow --state state 2> said; until_ 'grep "waits for" said'; kill -INT $LAST; wait $LAST
"$OLD" submit --approve state > /dev/null || exit 2
echo other > tool; "$OFFSHOOT" resume -q state 2> said
echo "expected no other build to be deployed; got exit $? and: $(head -n 1 deployed 2> /dev/null)"
! grep -qs other deployed
