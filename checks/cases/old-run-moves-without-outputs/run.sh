#!/bin/bash
# A run that 0.3.0 began succeeds on a machine that lacks its finished local outputs.
. "$(dirname "$0")/../lib.sh"
old=${OFFSHOOT_25E31CF:-}; [ -x "$old" ] || exit 99
start_s3
for sink in write append; do
    cat > p.flow <<FLOW
treatment main() {
    let app = bytes("app") | $sink("out/app")
    sh("test -e $W/go", env: { SAVED: "{app}" })
}
FLOW
    resume() { (cd disk && "$OFFSHOOT" resume -q "s3://test/$sink" 2> ../said); }
    rm -rf disk go; mkdir disk; (cd disk && "$old" run -q ../p.flow --state "s3://test/$sink" 2> ../said)
    [ -s disk/out/app ] || { cat said; exit 99; }
    mv disk first; mkdir disk; touch go
    ! resume && grep -q "isn't here" said || { echo "expected a refusal for \`$sink\`; got: $(cat said)"; exit 1; }
    rm -r disk; mv first disk; resume || { echo "the control, on the first disk: $(cat said)"; exit 99; }
done
