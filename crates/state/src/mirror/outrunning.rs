//! A busy root can change its series faster than anybody far away can read it, or put a fence in it. Whoever is outrun
//! leaves a plea, and the root then saves nothing for a moment. Only a fence ends it.

use super::Mirror;
use crate::encoding::{decode, encode};
use crate::error::Result;
use futures::FutureExt;
use offshoot_s3::{Object, wait};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

const NOTE: &str = "outrun";
const TRIES_WITHOUT_PLEA: u32 = 3;
/// So only a busy root pays for it.
const SAVES_A_LOOK: u64 = 64;
/// In case its author has died.
const WAIT_MAX: Duration = Duration::from_secs(10);
const LOOK_PERIOD: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct Plea {
    /// A number that its author had seen taken, which tells it from one to an earlier root.
    since: u64,
    id: u64,
}

/// Dropping it withdraws its plea.
pub struct Chase {
    note: Object,
    tries: u32,
    since: Option<u64>,
}

impl Chase {
    pub fn new(mirror: &Mirror) -> Result<Self> {
        Ok(Self { note: mirror.note(NOTE)?, tries: 0, since: None })
    }

    /// One who may only read goes on trying without a plea.
    pub fn note_try(&mut self, newest: u64) {
        let plea = Plea { since: *self.since.get_or_insert(newest), id: offshoot_os::random_id() };
        self.tries += 1;
        if self.tries > TRIES_WITHOUT_PLEA {
            _ = wait(self.note.write([encode(&plea).into()]));
        }
    }
}

impl Drop for Chase {
    fn drop(&mut self) {
        if self.tries > TRIES_WITHOUT_PLEA {
            _ = crate::remote::wait(self.note.remove().map(Ok));
        }
    }
}

/// For a root that is about to save under this number.
pub fn make_way(mirror: &Mirror, number: u64, heeded: &mut Option<u64>) -> Result<()> {
    if !number.is_multiple_of(SAVES_A_LOOK) {
        return Ok(());
    }
    let note = mirror.note(NOTE)?;
    let plea = || decode::<Plea>(&wait(note.read()).ok()??).ok().filter(|plea| plea.since >= mirror.fence);
    if plea().is_some_and(|plea| heeded.replace(plea.id) != Some(plea.id)) {
        let began = Instant::now();
        while began.elapsed() < WAIT_MAX && plea().is_some() {
            std::thread::sleep(LOOK_PERIOD);
        }
    }
    Ok(())
}
