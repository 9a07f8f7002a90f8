//! `offshoot engine`: what an orchestrator starts.

use crate::Treatments;
use crate::error::{Error, Result};
use offshoot_orchestrator::Ticket;

/// Serve a run as one of its engines. An orchestrator starts this, with the engine's ticket on standard input
#[derive(clap::Args, Default)]
pub struct Args {}

pub fn run(treatments: Treatments<'_>) -> Result {
    let ticket = Ticket::receive().map_err(Error::invalid)?;
    match offshoot_engine::run_child(&ticket, &|store| treatments.on(store)) {
        Ok(None) => Ok(()),
        Ok(Some(reason)) => {
            // This may appear among the lines of a run that goes on to succeed, so it isn't called an error.
            Err(Error { text: format!("offshoot: engine {} stopped: {reason}", ticket.engine), ..Error::failed("") })
        }
        Err(error) => Err(Error::failed(format!("engine {} cannot start: {error}", ticket.engine))),
    }
}
