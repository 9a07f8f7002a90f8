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
pub mod render;
mod syntax;
mod units;

pub use arguments::bind_arguments;
pub use diagnostics::Diagnostics;
pub use emit::fit_to_arguments;
pub use format::format_named;
use offshoot_graph::Program;
use offshoot_treatment::Registry;
use std::io;
pub use units::{parse_duration, parse_size};

/// How a program's steps are laid out. A stored run keeps its own, since its marks are kept by the numbers of steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Edition {
    /// That of the first release. Its files share their names, a `try` has no steps for expressions, the right side of
    /// `&&` has no branch, and files are of [`offshoot_graph::FileForm::First`].
    #[default]
    Second,
    Third,
}

impl Edition {
    pub const LATEST: Self = Self::Third;
}

/// Compiles the program at `path`. `load` is asked for it, and for each file that a `use` names, with that name
/// joined to the folder of the file that uses it. It needn't read more than one byte past
/// [`limits::SOURCE_BYTES_MAX`].
pub fn compile(
    path: &str,
    load: &dyn Fn(&str) -> io::Result<Vec<u8>>,
    registry: &Registry,
) -> Result<Program, Diagnostics> {
    compile_edition(Edition::LATEST, path, load, registry)
}

pub fn compile_edition(
    edition: Edition,
    path: &str,
    load: &dyn Fn(&str) -> io::Result<Vec<u8>>,
    registry: &Registry,
) -> Result<Program, Diagnostics> {
    let mut diagnostics = Diagnostics::default();
    let files = load::load_program(edition, path, load, &mut diagnostics);
    files.and_then(|files| check::check(edition, &files, path, registry, &mut diagnostics)).ok_or(diagnostics)
}
