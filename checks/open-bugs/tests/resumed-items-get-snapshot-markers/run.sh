#!/bin/bash
# A run of 0.3.0 is resumed. Items that start only now still lack an outer source of 1 MiB, with exit 0.
. "$(dirname "$0")/../lib.sh"
mkdir common; echo header > common/api.h
cat > p.flow <<'END'
treatment main(at: String) {
    let common = read_files("common/**")
    let packages = items(["lib", "app", "top"]) | each((name, needed) => {
        let headers = needed | filter(f => ends_with(f.path, ".h")) | tar()
        let build = sh('''echo $NAME >> $AT/ran; [ $NAME != app ] || until [ -e $AT/go ]; do sleep .1; [ ! -e $AT/fail ] || exit 1; done; sleep 1; ls > "$NAME.h"''', env: { NAME: name, AT: at }, files: common, keep: ["{name}.h"]) on engine()
        (files: concat(common, build.files), sdk: headers | file("{name}.tar"))
    }, label: name => name, after: name => if name == "app" { ["lib"] } else if name == "top" { ["app"] } else { [] })
    packages.sdk | write_files("out")
}
END
try() { head -c $1 /dev/zero > common/data; rm -rf out st go ran fail
bg "${OFFSHOOT_25E31CF:?}" run -q p.flow at=$W --state st 2>log; until_ 'grep app ran'; sleep 1.5; if [ $2 = fail ]; then touch fail; else kill -9 $LAST; fi; wait $LAST; touch go
timeout 15 $OFFSHOOT resume -q st; echo "$* rc $? ran $(xargs <ran) app: $(tar tf out/app.tar|xargs) top: $(tar tf out/top.tar|xargs) / $(tar xOf out/top.tar app.h|xargs)"; }
whole() { [ "$(tar tf out/top.tar | xargs)" = "api.h app.h" ]; }
try 900K kill; whole || exit 99
try 1M kill; whole
