//! Which service may resume a run whose state is in object storage. Every call blocks.
//!
//! | Below the state | Content |
//! |---|---|
//! | `keeper` | The name of the last turn in which a root was started. |
//! | `heirs/TURN` | Who has taken the run from that turn. The first to write it wins, and does so before it fences. |

use offshoot_s3::{Result, notes};
use serde::{Deserialize, Serialize};

pub const TAKEN_OVER: &str = "another service took it over, or it was resumed elsewhere";
/// Stands in place of an heir's identity, so that there can be none.
pub const NO_HEIR: &[u8] = b"none";
/// The heir is whoever resumed the run of their own accord.
pub const BY_HAND: &[u8] = b"by hand";

/// One stay of a run in one service's care. Resuming it by hand begins another, which has no heir.
#[derive(Clone, Serialize, Deserialize)]
pub struct Turn {
    pub state: String,
    pub name: String,
}

impl Turn {
    pub fn heir_url(&self) -> String {
        format!("{}/heirs/{}", self.state, self.name)
    }

    pub fn has_heir(&self) -> Result<bool> {
        Ok(notes::read(&self.heir_url())?.is_some_and(|heir| heir != NO_HEIR))
    }

    /// Names the heir unless there is one, and gives whichever was named first.
    pub fn propose_heir(&self, heir: &[u8]) -> Result<Option<Vec<u8>>> {
        notes::write_if_new(&self.heir_url(), heir.into())?;
        notes::read(&self.heir_url())
    }

    /// Lets whoever takes the run over by hand find this turn.
    pub fn begin(&self) -> Result<()> {
        notes::write(&keeper_url(&self.state), self.name.clone().into())
    }
}

/// Ends the turn of the run's last keeper, so that it won't take the run back. False if `own` has ended instead.
pub fn succeed(state: &str, own: Option<&Turn>) -> Result<bool> {
    // In this order, since a keeper that came after `own` was its heir first.
    let keeper = notes::read(&keeper_url(state))?.map(|name| String::from_utf8_lossy(&name).into_owned());
    if own.map(Turn::has_heir).transpose()? == Some(true) {
        return Ok(false);
    }
    if keeper.as_ref() != own.map(|own| &own.name) {
        keeper.map(|name| Turn { state: state.into(), name }.propose_heir(BY_HAND)).transpose()?;
        own.map(Turn::begin).transpose()?;
    }
    Ok(true)
}

fn keeper_url(state: &str) -> String {
    format!("{state}/keeper")
}
