#!/bin/bash
# An image has its tools on its PATH, but not in /usr/bin. `... | tee log | head` fails there at once.
set -u
OFFSHOOT=${OFFSHOOT:?}
HERE=$(cd "$(dirname "$0")" && pwd)
W=$(mktemp -d); cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch OFFSHOOT_IMAGE_STORE=$W/store DOCKER_CONFIG=$W NO_PROXY=127.0.0.1 no_proxy=127.0.0.1
python3 "$HERE/reg.py" 5000 2> registry.log & registry=$!
trap 'kill $registry; cd /; rm -rf "$W"' EXIT
for _ in $(seq 200); do curl -sf 127.0.0.1:5000/v2/ > /dev/null && break; sleep .1; done
cat > p.flow <<'END'
treatment main(tag: String) { sh('''seq 200000 | tee log | head -n 1''').stdout on engine(image: "127.0.0.1:5000/t:{tag}") | stdout() }
END
[ "$("$OFFSHOOT" run -q p.flow tag=usual)" = 1 ] || exit 2
got=$("$OFFSHOOT" run -q p.flow tag=nix)
echo "expected '1'; got exit $? and '$got'"; [ "$got" = 1 ]
