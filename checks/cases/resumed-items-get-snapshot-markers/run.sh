#!/bin/bash
# In a run of 0.3.0, items that pass a large outer source on give later items only its marker. `resume` refuses just such runs.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
mkdir common; echo header > common/api.h; head -c 1M /dev/zero > common/data
try() {  # WHAT_ITEMS_PASS_ON
    cat > p.flow <<END
treatment main() {
    let common = read_files("common/**")
    let packages = items(["lib", "app", "top"]) | each((name, needed) => {
        let headers = needed | filter(f => ends_with(f.path, ".h")) | tar()
        let build = sh('''[ \$NAME = lib ] || [ -e "$W/go" ]; ls > "\$NAME.h"''', env: { NAME: name }, files: common, keep: ["{name}.h"]) on engine()
        (files: $1, sdk: headers | file("{name}.tar"))
    }, label: name => name, after: name => if name == "app" { ["lib"] } else if name == "top" { ["app"] } else { [] })
    packages.sdk | write_files("out")
}
END
    rm -rf out state go; "$OLD" run -q p.flow --state state 2> said; [ $? = 1 ] || exit 2
    touch go; "$OFFSHOOT" resume -q state 2> said; got="$? $(tar tf out/top.tar 2> /dev/null | xargs)"
}
try build.files; [ "$got" = "0 app.h" ] || { echo "control, in which only commands get the source: $got"; exit 2; }
try 'concat(common, build.files)'
echo "expected a refusal, or: 0 api.h app.h; got: $got"
[ "$got" = "0 api.h app.h" ] || { [ "$got" = "2 " ] && grep -q 'has changed since' said; }
