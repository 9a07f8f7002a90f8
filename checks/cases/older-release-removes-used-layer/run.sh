#!/bin/bash
# This release pulls a layer again whose seal was left. 0.3.0 then takes it for damaged, and removes it under running commands.
# Needs 0.3.0 in $OFFSHOOT_25E31CF.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
export OFFSHOOT_IMAGE_STORE=$W/store DOCKER_CONFIG=$W NO_PROXY=127.0.0.1 no_proxy=127.0.0.1
bg python3 "$HERE/reg.py" 5000 2> registry.log; until_ 'curl -f 127.0.0.1:5000/v2/'
echo 'treatment main() { exec(["/bin/busybox", "true"]) on engine(image: "127.0.0.1:5000/t:plain") }' > p.flow
"$OLD" run -q p.flow || exit 2
layer=$(dirname store/layers/*/which); [ -f "$layer/which" ] || exit 2
# As 0.3.0 does with one that has been unused for two weeks.
rm -r "$layer"
"$OFFSHOOT" run -q p.flow || exit 2
before=$(stat -c '%i %z' "$layer/which")
"$OLD" run -q p.flow || exit 2
[ "$(stat -c '%i %z' "$layer/which")" = "$before" ] || { echo "expected 0.3.0 to use the layer; it has replaced it"; exit 1; }
