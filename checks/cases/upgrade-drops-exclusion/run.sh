#!/bin/bash
# In 0.3.0 an exclusion of `keep` also holds for `keep_optional`. Today's `resume` takes such a run, and saves what it has excluded.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
cat > p.flow <<'FLOW'
treatment main(gate: String, out: String) {
    let build = sh('''[ -e "$GATE" ]; mkdir dist extras; touch dist/app extras/notes extras/signing.key''',
        env: { GATE: gate }, keep: ["dist/**", "!**/*.key"], keep_optional: ["extras/**"])
    build.files | write_files(out)
}
FLOW
trial() {  # NAME PROGRAM_THAT_RESUMES
    "$OLD" run -q p.flow gate="$W/$1.gate" out="$1" --state "$1.state" 2> /dev/null; touch "$1.gate"
    "$2" resume -q "$1.state" 2> said; rc=$?; got=$(find "$1" -type f -printf '%f\n' 2> /dev/null | sort | xargs)
}
trial control "$OLD"; [ "$rc $got" = "0 app notes" ] || { echo "the control failed: $rc $got"; exit 2; }
trial upgraded "$OFFSHOOT"
echo "expected a refusal, or: app notes; got exit $rc and: $got"
[ "$rc $got" = "0 app notes" ] || { [ "$rc $got" = "2 " ] && grep -q 'has changed since' said; }
