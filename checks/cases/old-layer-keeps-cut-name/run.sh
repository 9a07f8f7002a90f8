#!/bin/bash
# 0.3.0 has unpacked a file of a layer under a cut name, since its attribute holds a line end. After an upgrade, commands
# still read the old file of the lower layer, with exit 0.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_IMAGE_STORE=$W/store NO_PROXY=127.0.0.1
name=etc/$(printf 'n%.0s' {1..110}).conf
mkdir -p low/{bin,etc} v2/t/{blobs,manifests}; cp /bin/busybox low/bin || exit 2; echo old > "low/$name"; tar -C low -cf low.tar .
echo "{\"os\": \"linux\", \"architecture\": \"$(uname -m | sed 's/x86_64/amd64/; s/aarch64/arm64/')\"}" > config
blob() {
    local digest; digest=sha256:$(sha256sum < "$1" | cut -c-64); cp "$1" "v2/t/blobs/$digest"
    echo "{\"mediaType\": \"application/vnd.oci.image.$2\", \"digest\": \"$digest\", \"size\": $(wc -c < "$1")}"
}
bg python3 -m http.server 5000 --bind 127.0.0.1 &> /dev/null; until_ 'curl -f 127.0.0.1:5000/v2/'
echo 'treatment main(name: String) { exec(["/bin/busybox", "cat", name]).stdout on engine(image: "127.0.0.1:5000/t:1") | stdout() }' > p.flow
try() {
    python3 - "$name" "$1" <<'P'
import io, sys, tarfile
entry = tarfile.TarInfo(sys.argv[1]); entry.size = 4; entry.pax_headers = {"SCHILY.xattr.user.comment": sys.argv[2]}
with tarfile.open("high.tar", "w") as layer: layer.addfile(entry, io.BytesIO(b"new\n"))
P
    [ "$(tar -tf high.tar)" = "$name" ] || return
    echo "{\"config\": $(blob config config.v1+json), \"layers\": [$(blob low.tar layer.v1.tar), $(blob high.tar layer.v1.tar)]}" > v2/t/manifests/1
    cp v2/t/manifests/{1,"sha256:$(sha256sum < v2/t/manifests/1 | cut -c-64)"}
    "$O" run -q p.flow "name=/$name"
}
[ -x "${OFFSHOOT_25E31CF:-}" ] || { echo "OFFSHOOT_25E31CF must name a binary of 0.3.0"; exit 2; }
[ "$(OFFSHOOT_IMAGE_STORE=$W/fresh OFFSHOOT_SCRATCH=$W/other try $'checked\n')" = new ] || exit 2
[ "$("$OFFSHOOT_25E31CF" run -q --no-cache p.flow "name=/$name")" = old ] || exit 2
got=$("$O" run -q --no-cache p.flow "name=/$name"); echo "expected [new]; got exit $? and [$got]"; [ "$got" = new ]
