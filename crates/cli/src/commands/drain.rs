//! `offshoot drain`: empties an engine.

use crate::error::Result;
use crate::state::StateArg;
use offshoot_core::{EngineId, Request};

/// Move everything off an engine. SIGTERM to the engine does the same
#[derive(clap::Args)]
#[command(
    after_help = "It returns once the move is under way, and fails if a `live` command stays.\n\nExample:\n  offshoot drain state 7"
)]
pub struct Args {
    #[command(flatten)]
    state: StateArg,
    /// The engine's number, as `status` and the events show it
    engine: EngineId,
}

pub fn run(args: Args) -> Result {
    args.state.order(Request::Drain(args.engine))
}
