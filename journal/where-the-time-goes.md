# Where the main job's time goes

## The question

One machine can't run 80 engines whose commands really compute, nor give each a link and a disk of its own. So every figure for uneven work
so far comes from commands that sleep. At full size, is the time lost to busy machines, to a tail, or to waiting? That takes 80 cores on
20 machines, and one more for the root.
