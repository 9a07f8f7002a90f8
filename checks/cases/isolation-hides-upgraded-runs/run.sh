#!/bin/bash
# A service of 0.1.0 is upgraded and given --isolate, as the shipped unit does. Its runs have no team, so the token that submitted them
# gets 404: it can't download or cancel them. Needs root, slirp4netns and $OLD_OFFSHOOT.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
[ -x "${OLD_OFFSHOOT:-}" ] || { echo "it needs OLD_OFFSHOOT"; exit 99; }
PROGRAM=$OLD_OFFSHOOT serve 7001
id=$(api 7001 runs --json '{"program": "p.flow", "files": {"p.flow": "treatment main() { \"app\" | bytes() | write(\"app\") }"}}' | grep -o '"id": *"[0-9a-f]*' | cut -d'"' -f4)
until_ "has_ended 7001 $id"; stop $LAST
serve 7001; [ "$(api 7001 "runs/$id/outputs" | tar xO app)" = app ] || { echo "the control failed"; exit 99; }; stop $LAST
serve 7001 --isolate; got=$(code 7001 "runs/$id/outputs")
echo "expected HTTP 200; got $got"; [ "$got" = 200 ]
