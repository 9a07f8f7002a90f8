#!/usr/bin/env bash
# Makes a tarball and a Debian package for this machine's architecture. It needs dpkg-dev.
#
#     packaging/build.sh [OUT [BINARY]]
#
# OUT is target/packages by default. Without BINARY, it makes a release build.
set -euo pipefail
umask 022
repository=$(realpath "$(dirname "$0")/..")
out=$(realpath -m "${1:-$repository/target/packages}")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

if [ $# -lt 2 ]; then
    cargo install --locked --path "$repository/crates/cli" --root "$work/built"
fi
binary=$(realpath "${2:-$work/built/bin/offshoot}")
version=$("$binary" --version | cut -d ' ' -f 2)
# The same commit and binary give the same packages.
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git -C "$repository" log -1 --format=%ct)}
export SOURCE_DATE_EPOCH

# lay_out PREFIX ZSH_FOLDER
lay_out() {
    local share=$1/share
    install -D --strip "$binary" "$1/bin/offshoot"
    mkdir -p "$share"/{bash-completion/completions,"zsh/$2",fish/vendor_completions.d,doc/offshoot}
    "$binary" completions bash > "$share/bash-completion/completions/offshoot"
    "$binary" completions zsh > "$share/zsh/$2/_offshoot"
    "$binary" completions fish > "$share/fish/vendor_completions.d/offshoot.fish"
    git -C "$repository" ls-files -z README.md CHANGELOG.md changelog KNOWN-ISSUES.md 'LICENSE-*' docs examples |
        tar -C "$repository" --null --files-from - -c | tar -C "$share/doc/offshoot" --no-same-permissions -x
}

make_tarball() {
    local name
    name=offshoot-$version-$(uname -m)-linux
    lay_out "$work/$name" site-functions
    tar -C "$work" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" -c "$name" |
        gzip -9n > "$out/$name.tar.gz"
}

make_deb() {
    local root=$work/deb libraries
    lay_out "$root/usr" vendor-completions
    cat "$repository"/LICENSE-* > "$root/usr/share/doc/offshoot/copyright"
    # dpkg-shlibdeps insists on a source package's folder.
    mkdir "$root/DEBIAN" "$work/debian"
    touch "$work/debian/control"
    libraries=$(cd "$work" && dpkg-shlibdeps -O "$root/usr/bin/offshoot")
    cat - "$repository/packaging/control" > "$root/DEBIAN/control" << END
Package: offshoot
Version: $version
Architecture: $(dpkg --print-architecture)
Installed-Size: $(du -sk --apparent-size "$root/usr" | cut -f 1)
Depends: ${libraries#shlibs:Depends=}
END
    dpkg-deb --root-owner-group --build "$root" "$out" > /dev/null
}

mkdir -p "$out"
make_tarball
make_deb
ls "$out"/offshoot[-_]"$version"*
