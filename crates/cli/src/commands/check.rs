//! `offshoot check`: compiles a program without running it.

use crate::Treatments;
use crate::error::Result;
use crate::program::Sources;

/// Check a program's syntax and types. It prints nothing if they are right
#[derive(clap::Args)]
#[command(after_help = "Example:\n  offshoot check build.flow")]
pub struct Args {
    /// A .flow file
    program: String,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    Sources::read(&args.program, &treatments.detached()).map(drop)
}
