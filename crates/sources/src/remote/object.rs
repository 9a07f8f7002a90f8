//! `read` on object storage.

use crate::first_offset;
use bytes::Bytes;
use offshoot_graph::ObjectUrl;
use offshoot_s3::Object;
use offshoot_state::access::Access;
use offshoot_state::encoding::{decode_state_and_rest, encode};
use offshoot_state::error::{Result, fail};
use offshoot_state::locators::extra_argument;
use offshoot_state::reads::identities::changed;
use offshoot_state::remote::download::Download;
use offshoot_state::remote::questions::{Question, ask};
use offshoot_state::remote::{reach, wait};
use offshoot_treatment::{Input, Memory, Output, Start, Treatment, Want};
use std::sync::Arc;

pub fn read(store: &Arc<dyn Access>, url: &ObjectUrl, start: Start) -> Result<Box<dyn Treatment>> {
    let object = Object::exactly_at(url)?;
    let Some(head) = offshoot_s3::wait(object.head_or_reason())? else {
        return fail(format!("can't read `{object}`: there is no such object or bucket"));
    };
    let mut download = Download::new(Some(store.clone()), object, head.etag, head.len, start.value_bytes_max);
    wait(ask(store.clone(), Question::Reads(vec![(download.object.to_string(), download.identity())])))?;
    let (state, compared) = decode_state_and_rest(start.state)?;
    let (identity, offset) = state.unwrap_or((download.identity(), first_offset(start.args)));
    if identity != download.identity() {
        return changed(download.object);
    }
    if extra_argument(start.args, 1).is_some() {
        reach::trust(store, &download.object);
        return Ok(Box::new(Locating(Some(download.to_record()))));
    }
    download.restore_comparison(offset, compared)?;
    Ok(Box::new(Reader { download, offset }))
}

struct Locating(Option<Bytes>);

impl Treatment for Locating {
    fn wants(&self) -> Want {
        if self.0.is_some() { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        out.data(self.0.take().unwrap_or_default());
        Ok(())
    }
}

struct Reader {
    download: Download,
    offset: u64,
}

impl Treatment for Reader {
    fn wants(&self) -> Want {
        if self.offset < self.download.len { Want::Room } else { Want::Nothing }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        let data = self.download.read(self.offset, out.room())?;
        self.offset += data.len() as u64;
        out.data(data);
        Ok(())
    }

    fn memory(&self, _: usize) -> Memory {
        self.download.memory()
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some([encode(&(self.download.identity(), self.offset)), self.download.save_comparison()].concat())
    }
}
