#!/bin/bash
# A program names an output after a secret. The events mask that path, but `status` takes it from the journal, and shows it.
. "$(dirname "$0")/../lib.sh"
export HOME=$W TOKEN=q7Zr0wXk3Lm9Pd2B
cat > p.flow <<'END'
treatment main(token: Secret) {
    let name = sh('''printf %s "$TOKEN"''', env: { TOKEN: token }) | text()
    "x" | bytes() | write("out-{name}")
}
END
timeout 50 "$OFFSHOOT" run -q p.flow token=env:TOKEN --state state || exit 99
grep -qF 'out-***' state/events.jsonl || { echo "the control, the events, failed"; exit 99; }
got=$("$OFFSHOOT" status state | grep out-); echo "expected out-***; got: $got"; [[ $got != *$TOKEN* ]]
