#!/bin/bash
# A bad file has got into a step's `cache_folders`, so the operator drops every entry. A run that had started from that entry then
# saves it again, and later runs build with the bad file.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'FLOW'
treatment main(w: String) {
    sh('''mkdir -p deps; [ -e deps/lib ] || cp "$W/upstream" deps/lib; touch "$W/began"; until [ -e "$W/gate" ]; do sleep .1; done; cat deps/lib''',
        env: { W: w }, cache_folders: ["deps"]) | stdout()
}
FLOW
run() { "$OFFSHOOT" run p.flow "w=$W" --cache "$W/cache" 2>> said; }
drop() { "$OFFSHOOT" cache drop --all --cache "$W/cache" > /dev/null && [ "$("$OFFSHOOT" cache list --cache "$W/cache")" = "No entries" ] || exit 99; }
spoil() { touch gate; echo bad > upstream; run > /dev/null; echo good > upstream; [ "$(run)" = bad ] || exit 99; }
spoil; drop; [ "$(run)" = good ] || { echo "the control failed"; exit 99; }
drop; spoil; rm gate began; bg run > /dev/null; until_ '[ -e began ]'; drop; touch gate; wait $LAST
got=$(run); echo "expected a run that starts after the drop to give good; got $got"; [ "$got" = good ]
