//! What one attempt at a command is given, and what counts as its result.

mod surroundings;
