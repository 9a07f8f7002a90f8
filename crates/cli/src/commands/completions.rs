//! `offshoot completions`: a script that teaches a shell the command line.

use crate::error::Result;

/// Print the completion script for a shell
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(offshoot completions bash)")]
pub struct Args {
    /// The shell to complete in
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> Result {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut <crate::Cli as clap::CommandFactory>::command(), "offshoot", &mut script);
    crate::print(script)
}
