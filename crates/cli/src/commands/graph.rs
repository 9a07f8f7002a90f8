//! `offshoot graph`: draws a program.

use crate::Treatments;
use crate::error::Result;
use offshoot_lang::render;
use offshoot_run::Sources;

/// Print a program's graph, with each hand-off as a box
#[derive(clap::Args)]
#[command(after_help = "Example:\n  offshoot graph build.flow --format dot | dot -Tsvg > build.svg")]
pub struct Args {
    /// A .flow file
    program: String,
    /// The language to draw in
    #[arg(long, default_value = "mermaid")]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Mermaid,
    Dot,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let (_, program) = Sources::read(&args.program, &treatments.detached())?;
    crate::print(match args.format {
        Format::Mermaid => render::mermaid(&program),
        Format::Dot => render::dot(&program),
    })
}
