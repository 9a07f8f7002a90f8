//! `offshoot check`: compiles programs without running them.

use crate::Treatments;
use crate::error::Result;
use offshoot_run::Sources;

/// Check programs' syntax and types. It prints nothing if they are right
#[derive(clap::Args)]
#[command(after_help = "Example:\n  offshoot check *.flow")]
pub struct Args {
    /// The .flow files
    #[arg(required = true)]
    programs: Vec<String>,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let registry = treatments.detached();
    Ok(args.programs.iter().try_for_each(|program| Sources::read(program, &registry).map(drop))?)
}
