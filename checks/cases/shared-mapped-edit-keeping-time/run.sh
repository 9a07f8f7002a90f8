#!/bin/bash
# An item edits a `shared` file through a mapping, and puts its times and mode back. The next item reads the edit, with exit 0.
. "$(dirname "$0")/../lib.sh"
mkdir src; echo old > src/data
cat > p.flow <<'END'
treatment main(restores: Bool) {
    let data = read_files("src/**")
    range(2) | each(n => exec(["python3", "-c", '''
import mmap, os, sys
print(open("data").read(), end="")
then = os.stat("data"); os.chmod("data", 0o644)
with open("data", "r+b") as file, mmap.mmap(file.fileno(), 0) as content: content[:3] = b"new"
os.chmod("data", then.st_mode)
if sys.argv[1] == "true": os.utime("data", ns=(then.st_atime_ns, then.st_mtime_ns))
''', "{restores}"], shared: data) on pool(size: 1), width: 1) | write("out")
}
END
run() { timeout 50 "$OFFSHOOT" run -q p.flow restores=$1 2> said; }
run false; grep -q 'has been changed' said || { cat said; echo "the control, with a new time, failed"; exit 99; }
run true; status=$?; got=$(cat out 2> /dev/null | xargs)
echo "expected a failure, or 'old old'; got exit $status and '$got'"; [ $status = 1 ] || [ "$got" = "old old" ]
