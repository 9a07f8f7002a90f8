# Sourced by every command of these programs. Each attempt draws a stamp, and records what it does in `$here/trace`.
# A command's parent is the guard, whose parent is the engine.
read -r _ _ _ engine _ < /proc/$PPID/stat || engine=-

# The log gets the line first. A closed log must not end the command, or an orphan would go unseen.
note() {
    (echo "$NAME $stamp $1" >&2) || true
    echo "$$ $(date +%s.%N) $NAME $stamp $1 $engine" >> "$here/trace"
}

# Prints $1 batches of $2 stamped lines, twenty batches a second.
emit() {
    for step in $(seq "$1"); do
        yes "$NAME $stamp $step" | head -n "$2"
        note tick
        sleep 0.05
    done
}

# Prints $1 stamped lines, no two alike. 40,000 are over a megabyte.
numbered() {
    seq "$1" | sed "s|^|$NAME $stamp |"
}

# Reads an input that must have $1 lines into the file `input`, and prints its first line and its digest.
take_in() {
    cat > input
    lines=$(wc -l < input)
    [ "$lines" = "$1" ] || note truncated
    head -n 1 input
    sha256sum < input | cut -d' ' -f1
}

# Notes whether the outputs that it names have appeared.
rely_on() {
    for output in "$@"; do
        [ -e "$here/out/$output" ] || note missing
    done
}

# Starts an attempt called $1. A worker does so for each item.
begin() {
    NAME=$1
    stamp=$(od -An -N8 -tx8 /dev/urandom | tr -d ' ')
    trap 'note stopped; exit 143' TERM
    note start
}

begin "$NAME"
