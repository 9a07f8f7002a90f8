# Sourced by every command of these programs. Each attempt draws a stamp, and records what it does in `trace`.
stamp=$(od -An -N8 -tx8 /dev/urandom | tr -d ' ')
here=${KIT%/*}

note() { echo "$$ $(date +%s.%N) $NAME $stamp $1" >> "$here/trace"; }

# Prints $1 batches of $2 stamped lines, twenty batches a second.
emit() {
    for step in $(seq "$1"); do
        yes "$NAME $stamp $step" | head -n "$2"
        note tick
        sleep 0.05
    done
}

note start
echo "$NAME began as $stamp" >&2
