#!/bin/bash
# A `try` finds nothing for a glob through a link. The file is then made, and read by its real name, with exit 0.
. "$(dirname "$0")/../lib.sh"
mkdir in real; ln -s ../real in/link
cat > p.flow <<'F'
treatment main(w: String, name: String) {
    if !try { read_files("in/*/a") | count() }.ok {
        if sh('''echo x > "$W/real/a"''', env: { W: w }).status == 0 { read(name) | write("out") }
    }
}
F
! "$OFFSHOOT" run -q p.flow w="$W" name=in/link/a 2> log && grep -q 'has changed' log || { echo "control, through the link: $(cat log)"; exit 99; }
rm real/a; "$OFFSHOOT" run -q p.flow w="$W" name=real/a; rc=$?
echo "expected a failure; got exit $rc"; [ $rc != 0 ]
