//! The language: from a program's text to an [`offshoot_graph::Program`].
//!
//! `load` gathers the files, `syntax` parses them, `check` checks types while it drives `emit` to build the graphs.
//! Nothing here opens a file, and no input makes it panic or run for long: see [`limits`].

mod arguments;
mod check;
mod diagnostics;
pub mod editor;
mod emit;
mod format;
pub mod limits;
mod load;
mod logins;
pub mod render;
mod sources;
mod syntax;
mod units;

pub use arguments::{bind_arguments, default_arguments};
pub use diagnostics::Diagnostics;
pub use emit::walk::expressions;
pub use emit::{bulk_on_root, fit_to_arguments};
pub use format::format_named;
use offshoot_graph::Program;
use offshoot_treatment::Registry;
pub use sources::source_starts;
use std::io;
pub use units::{parse_duration, parse_size};

/// Compiles the program at `path`. `load` is asked for it, and for each file that a `use` names, with that name
/// joined to the folder of the file that uses it. It needn't read more than one byte past
/// [`limits::SOURCE_BYTES_MAX`].
pub fn compile(
    path: &str,
    load: &dyn Fn(&str) -> io::Result<Vec<u8>>,
    registry: &Registry,
) -> Result<Program, Diagnostics> {
    compile_with(path, load, registry, Diagnostics::default())
}

/// The same for the program of a run that has been begun or accepted. No lint refuses it.
pub fn compile_recorded(
    path: &str,
    load: &dyn Fn(&str) -> io::Result<Vec<u8>>,
    registry: &Registry,
) -> Result<Program, Diagnostics> {
    compile_with(path, load, registry, Diagnostics::of_recorded())
}

fn compile_with(
    path: &str,
    load: &dyn Fn(&str) -> io::Result<Vec<u8>>,
    registry: &Registry,
    mut diagnostics: Diagnostics,
) -> Result<Program, Diagnostics> {
    let program = load::load_program(path, load, &mut diagnostics)
        .and_then(|files| check::check(&files, path, registry, &mut diagnostics, None));
    program.ok_or(diagnostics)
}
