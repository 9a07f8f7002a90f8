//! What one attempt at a command is given, and what counts as its result.

mod checkpoints;
mod emitted;
mod forced_ends;
mod lasting;
mod output_pipes;
mod scripts;
mod snapshots;
mod surroundings;
mod workers;
