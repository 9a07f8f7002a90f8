//! `offshoot check`: compiles programs without running them.

use crate::Treatments;
use crate::error::{Error, Result};
use offshoot_run::Sources;

/// Check programs' syntax and types. It prints nothing if they are right
#[derive(clap::Args)]
#[command(after_help = "Example:\n  offshoot check *.flow")]
pub struct Args {
    /// The .flow files
    #[arg(required = true)]
    programs: Vec<String>,
    /// Name the steps for which objects would cross the root, given these arguments
    #[arg(long, num_args = 0.., value_name = "NAME=VALUE")]
    bulk: Option<Vec<String>>,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let registry = treatments.detached();
    for path in &args.programs {
        let (_, program) = Sources::read(path, &registry)?;
        if let Some(given) = &args.bulk {
            let arguments = offshoot_lang::bind_arguments(&program, given).map_err(Error::invalid)?;
            let lines = offshoot_lang::bulk_on_root(&program, &arguments);
            crate::print(lines.iter().map(|line| format!("{path}: {line}\n")).collect::<String>())?;
        }
    }
    Ok(())
}
