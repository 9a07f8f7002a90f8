//! `offshoot hand-off`: moves a running subgraph.

use crate::error::Result;
use crate::state::StateArg;
use offshoot_core::Request;

/// Move a running subgraph to a fresh engine
#[derive(clap::Args)]
#[command(after_help = "It returns once the move is under way.\n\nExample:\n  offshoot hand-off state packed")]
pub struct Args {
    #[command(flatten)]
    state: StateArg,
    /// The name that its `let` gives it, or its full name as `status` shows it
    name: String,
}

pub fn run(args: Args) -> Result {
    args.state.order(Request::HandOff(args.name))
}
