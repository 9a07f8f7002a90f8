//! `offshoot view`: the page, for one state folder.

use crate::Treatments;
use crate::error::{Error, Result};
use crate::state::StateArg;

/// Show a run in a browser. It prints the page's address, which only this machine can reach
#[derive(clap::Args)]
#[command(after_help = "It also works on a run that has ended or died.\n\nExample:\n  offshoot view state")]
pub struct Args {
    #[command(flatten)]
    state: StateArg,
    /// The port to listen on [default: any that is free]
    #[arg(long, value_name = "N")]
    port: Option<u16>,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let (state, registry) = (args.state.existing()?, treatments.detached());
    let ready = |url: &str| _ = crate::print(format!("{url}\n"));
    offshoot_service::view(state, args.port.unwrap_or_default(), registry, ready).map_err(Error::invalid)
}
