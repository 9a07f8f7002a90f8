#!/bin/bash
# In a run of 0.3.0, items that pass a large outer source on give later items only its marker. `resume` refuses just such runs.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
size=${SOURCE_SIZE:-1M}
mkdir common; echo header > common/api.h; head -c "$size" /dev/zero > common/data
try() {  # WHAT_ITEMS_PASS_ON fail|kill
    cat > p.flow <<END
treatment main() {
    let common = read_files("common/**")
    let packages = items(["lib", "app", "top"]) | each((name, needed) => {
        let headers = needed | filter(f => ends_with(f.path, ".h")) | tar()
        let build = sh('''[ \$NAME = lib ] || { touch "$W/reached"; while [ -e "$W/kill" ]; do sleep .1; done; [ -e "$W/go" ]; }; ls > "\$NAME.h"''', env: { NAME: name }, files: common, keep: ["{name}.h"]) on engine()
        (files: $1, sdk: headers | file("{name}.tar"))
    }, label: name => name, after: name => if name == "app" { ["lib"] } else if name == "top" { ["app"] } else { [] })
    packages.sdk | write_files("out")
}
END
    rm -rf out state go reached; touch "$2"; bg "$OLD" run -q p.flow --state state 2> said; until_ '[ -e reached ]'
    [ "$2" = fail ] || { sleep 1.5; kill -9 $LAST; }
    wait $LAST 2> /dev/null && exit 2
    touch go; rm "$2"; timeout 15 "$OFFSHOOT" resume -q state 2> said; got="$? $(tar tf out/top.tar 2> /dev/null | xargs)"
}
for end in fail kill; do
    try build.files $end; [ "$got" = "0 app.h" ] || { echo "control, in which only commands get the source: $got"; exit 2; }
    try 'concat(common, build.files)' $end
    echo "expected a refusal, or: 0 api.h app.h; got: $got"
    [ "$got" = "0 api.h app.h" ] || { [ "$got $size" = "2  1M" ] && grep -q 'has changed since' said; } || exit 1
done
