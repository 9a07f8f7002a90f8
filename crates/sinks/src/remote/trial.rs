//! Whether this engine may stage uploads in the root's place.

use super::leftovers::hidden_name;
use offshoot_s3::Object;
use offshoot_state::access::Access;
use offshoot_state::error::Result;
use offshoot_state::remote::questions::{Question, ask};
use offshoot_state::remote::reach::{give_up, object};
use offshoot_state::remote::wait;
use offshoot_treatment::Fault;
use std::sync::Arc;

/// Tries to begin an upload for a sink at `url`, since the keys may allow only reading. Gives the sink's place.
pub(super) fn try_writing(store: &Arc<dyn Access>, url: &str, is_tree: bool) -> Result<Object> {
    if store.line().is_none() {
        return Ok(Object::parse(url)?);
    }
    let sink = Object::parse(url).map_err(|_| Fault::OnlyOnRoot)?;
    let folder = if is_tree { sink.clone() } else { sink.parent() };
    object(store, &folder.below(&hidden_name(0, 0))?.to_string())?;
    if !store.reach().is_writable(&folder) {
        let tried = wait(async {
            let trial = folder.below(&hidden_name(ask(store.clone(), Question::RunId).await?, 0))?;
            super::upload::begin(store.clone(), trial, Default::default()).await?.abort().await;
            Ok(())
        });
        tried.map_err(|fault| give_up(store, &sink, fault))?;
        store.reach().note_writable(&folder);
    }
    Ok(sink)
}
