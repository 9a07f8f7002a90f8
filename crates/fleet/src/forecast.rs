//! Works out which engines a program will need.

use offshoot_graph::{Needs, Program, Value};

/// The most engines of each kind that a run is sure to need at once. `size_of` gives a local source file's size.
pub fn forecast(
    _program: &Program,
    _arguments: &[Value],
    _size_of: &dyn Fn(&[u8]) -> Option<u64>,
) -> Vec<(Needs, u32)> {
    Vec::new()
}
