#!/bin/bash
# As `npm ci` does for a workspace with a `bin`: it links to an input, and gives that the mode which it already has.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cat > p.flow <<'END'
treatment main(also: String) {
    let sources = read_files("src/**")
    let installed = sh('''
        mkdir -p node_modules/.bin; ln -s ../tool node_modules/tool; ln -s ../tool/cli node_modules/.bin/cli
        sleep 0.1; $ALSO
    ''', files: sources, env: { ALSO: also }, keep: ["node_modules"])
    exec(["node_modules/.bin/cli"], files: concat(sources, installed.files)) | stdout()
}
END
mkdir -p src/tool; printf '#!/bin/sh\necho works\n' > src/tool/cli; chmod 755 src/tool/cli
[ "$("$OFFSHOOT" run -q p.flow also=true)" = works ] || exit 2
got=$("$OFFSHOOT" run -q p.flow also='chmod 755 tool/cli')
echo "expected 'works'; got exit $? and '$got'"; [ "$got" = works ]
