#!/bin/bash
# Items that only read their `shared` files with `tar c` fail with "file changed as we read it" whenever another item starts or ends on that engine.
. "$(dirname "$0")/../lib.sh"
mkdir in; head -c 24M /dev/urandom > in/model.bin
try() {
    cat > p.flow <<END
treatment main() {
    let model = read_files("in/*")
    range(9) | each(n => {
        sh('''sleep ".\$((N % 4))"; tar czf bundle.tgz model.bin; echo packed''', env: { N: n }, $1: model) on pool(size: 1, slots: $2)
    }, width: $2) | stdout()
}
END
    timeout 100 "$OFFSHOOT" run -q p.flow > got 2> said && [ "$(wc -l < got)" = 9 ]
}
try files 3 || { cat said; echo "the control with files failed"; exit 99; }
try shared 3 && exit 0
grep 'file changed' said || { cat said; exit 99; }
echo "expected nine bundles; tar said that a shared file changed as it read it"; exit 1
