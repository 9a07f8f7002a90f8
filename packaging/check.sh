#!/usr/bin/env bash
# Installs the last commit with cargo, from the tarball and from the Debian package, and runs programs/tree.flow with each.
#
#     packaging/check.sh                      All of it, in a temporary folder.
#     packaging/check.sh --install-only       Only cargo's install, unoptimized, in target/installed.
#     packaging/check.sh --installed BINARY   The rest, with that install, and with packages of BINARY.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
installed=$repository/target/installed
binary=$(realpath -e "${2:-.}")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

install() {
    cargo install --quiet --locked --git "file://$repository" --rev "$(git -C "$repository" rev-parse HEAD)" "$@" offshoot
}

case $#:${1:-} in
    0:)
        install --root cargo
        binary=cargo/bin/offshoot ;;
    1:--install-only)
        install --force --debug --root "$installed" --target-dir "$installed/build" \
            --config profile.dev.opt-level=0 --config 'profile.dev.package."*".opt-level=0'
        exit ;;
    2:--installed) ln -s "$installed" cargo ;;
    *) echo "Usage: packaging/check.sh [--install-only | --installed BINARY]" >&2; exit 2 ;;
esac
"$repository/packaging/build.sh" packages "$binary"
mkdir tarball
tar -C tarball --strip-components 1 -xzf packages/*.tar.gz
apt-get install --simulate --quiet=2 "$work"/packages/*.deb > /dev/null
dpkg-deb --extract packages/*.deb deb

cp "$repository/programs/tree.flow" .
mkdir in expected
for n in 0 1 2 3; do
    head -c 9000000 /dev/urandom > "in/$n.bin"
    perl -0777 -pe '$_ ^= "\x0f" x length' "in/$n.bin" > "expected/$n.bin"
done

for prefix in cargo tarball deb/usr; do
    env -i PATH="$work/$prefix/bin:/usr/bin:/bin" timeout 120 offshoot run tree.flow source=in out=out -q --events events
    diff --recursive --brief expected out
    grep -q '"depth":4' events
    rm -r out events
    echo "ok: $prefix/bin/offshoot ran tree.flow on four levels of engines"
done

for prefix in tarball deb/usr; do
    timeout 120 "$prefix/bin/offshoot" run "$prefix/share/doc/offshoot/examples/hello.flow" -q | grep -c '^part' | grep -qx 3
    bash -c 'source "$0" && complete -p offshoot' "$prefix/share/bash-completion/completions/offshoot" > /dev/null
    echo "ok: $prefix has the examples and the completions"
done
