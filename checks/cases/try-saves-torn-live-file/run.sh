#!/bin/bash
# A `live` command in a `try` declares a small segment and a large one. Its feed turns out to be damaged while the large one is on
# its way. No part of that may be saved, and the run must succeed.
. "$(dirname "$0")/../lib.sh"
is_on_its_way() { find state/data -size +1M | grep .; }
for place in '' 'on engine()'; do
    cat > p.flow <<END
treatment main() {
    let recording = try {
        stdin() | gunzip() | sh('''
            echo whole > new; mv new 1.ts; until [ -e "$W/out/1.ts" ]; do sleep .1; done
            truncate -s 30000000 new; mv new 2.ts; cat
        ''', live: true, emit: ["*.ts"], emit_when: "renamed") $place
    }
    recording.files | write_files("out")
    "{recording.ok}\n" | bytes() | stdout()
}
END
    rm -rf out state
    ok=$({ echo feed | gzip; until_ is_on_its_way; echo damaged feed; } | "$OFFSHOOT" run -q p.flow --state state --timeout 120s)
    got="$? $ok $(cat out/1.ts)$(find out -name 2.ts ! -size 30000000c)"
    [ "$got" = "0 false whole" ] || { echo "$place: expected '0 false whole'; got '$got'"; exit 1; }
done
