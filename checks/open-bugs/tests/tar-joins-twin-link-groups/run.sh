#!/bin/bash
# Two items each make a file with the same bytes and the same first name, which is dropped. `tar()` packs them as one file.
. "$(dirname "$0")/../lib.sh"
links() {  # FIRST_NAME
    cat > p.flow <<END
treatment main() {
    range(2) | each(n => sh('''echo same > $1; ln $1 own\$N''', env: { N: n }, keep: ["*"]).files)
        | filter(f => starts_with(f.path, "own")) | tar() | write("packed.tar")
}
END
    "$OFFSHOOT" run -q p.flow && tar tvf packed.tar | grep -c 'link to'
}
[ "$(links 'first$N')" = 0 ] || exit 99
got=$(links first); echo "expected no link; got $got"; [ "$got" = 0 ]
