//! The language: from a program's text to an [`offshoot_graph::Program`].
//!
//! `load` gathers the files, `syntax` parses them, `check` checks types while it drives `emit` to build the graphs.
//! Nothing here opens a file, and no input makes it panic or run for long: see [`limits`].

mod arguments;
mod check;
mod diagnostics;
mod emit;
mod format;
pub mod limits;
mod load;
mod migration;
pub mod render;
mod syntax;
mod units;

pub use arguments::bind_arguments;
pub use diagnostics::Diagnostics;
pub use emit::fit_to_arguments;
pub use emit::walk::expressions;
pub use format::format_named;
pub use offshoot_graph::Edition;
use offshoot_graph::Program;
use offshoot_treatment::Registry;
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
    compile_in(Edition::LATEST, path, load, registry, Diagnostics::default())
}

/// The same for the program of a run that has begun, in the edition that it began with.
pub fn compile_recorded(
    edition: Edition,
    path: &str,
    load: &dyn Fn(&str) -> io::Result<Vec<u8>>,
    registry: &Registry,
) -> Result<Program, Diagnostics> {
    compile_in(edition, path, load, registry, Diagnostics::of_recorded())
}

fn compile_in(
    edition: Edition,
    path: &str,
    load: &dyn Fn(&str) -> io::Result<Vec<u8>>,
    registry: &Registry,
    mut diagnostics: Diagnostics,
) -> Result<Program, Diagnostics> {
    let program = load::load_program(path, load, &mut diagnostics).and_then(|mut files| {
        migration::upgrade_files(edition, &mut files);
        let mut program = check::check(edition, &files, path, registry, &mut diagnostics)?;
        migration::upgrade_program(edition, &mut program);
        Some(program)
    });
    program.ok_or(diagnostics)
}
