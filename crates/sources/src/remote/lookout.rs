//! Looks for an object or a URL before it is read, so that a `try` can catch that it is missing.

use super::{listing, web};
use crate::SourceAccess;
use offshoot_graph::Location;
use offshoot_s3::Object;
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::misses::{Miss, Sought};
use offshoot_state::reads::globs::NotedGlob;
use offshoot_state::reads::identities::Look;
use offshoot_state::reads::pattern::{is_optional, no_match};
use offshoot_state::reads::unmatched::source_of;
use offshoot_state::remote::questions::{Question, ask};
use offshoot_state::remote::wait;
use offshoot_treatment::Start;
use std::cell::Cell;
use std::sync::Arc;

/// Gives the failure's message, only if the server says that nothing is there. Every attempt gets the first answer.
pub fn look_out(
    store: &Arc<dyn SourceAccess>,
    location: Location,
    is_glob: bool,
    start: Start,
) -> Result<Option<String>> {
    let key = key_of(&(start.path, start.args[0].as_bytes()));
    let claim = |sought| {
        wait(ask(store.clone(), Question::Misses { key, miss: Miss { look: start.path.into(), sought } })).map(drop)
    };
    let (name, source, is_missing, message) = match location {
        Location::Object(url) if is_glob => {
            let source = Cell::new(None);
            let claim_glob = |glob: NotedGlob| {
                source.set(Some(source_of(glob.key())));
                claim(Sought::Glob(glob))
            };
            let is_missing = !is_optional(start.args) && listing::matches_nothing(store, &url, start, &claim_glob)?;
            (url.to_string(), source.get().filter(|_| is_missing), is_missing, no_match(&url.to_string()))
        }
        Location::Object(url) => {
            let object = Object::exactly_at(&url)?;
            let is_missing =
                offshoot_s3::wait(object.head_or_reason())?.is_none() || wait(is_hidden(store, &object, start.path))?;
            if is_missing {
                claim(Sought::Path(object.to_string().into()))?;
            }
            (
                object.to_string(),
                Some(key_of(&object.to_string())),
                is_missing,
                format!("can't read `{url}`: there is no such object or bucket"),
            )
        }
        Location::Web(url) if !is_glob => {
            let (name, known_as) = (web::name_of(url), reqwest::Url::parse(url).map_or(url.into(), String::from));
            let is_missing = web::is_absent(url, &name, &start)?;
            if is_missing {
                wait(ask(store.clone(), Question::Downloads { name: name.clone(), is_whole: name == known_as }))?;
            }
            let message = format!("can't read `{name}`: the server has no such page");
            (name, Some(key_of(&known_as)), is_missing, message)
        }
        Location::Web(_) | Location::Path(_) => return Ok(None),
    };
    let look = Look::new(&start, name, is_glob, source, is_missing.into());
    let was_missing = wait(ask(store.clone(), Question::Finds(look)))? != 0;
    Ok(was_missing.then_some(message))
}

pub(super) async fn is_hidden(store: &Arc<dyn SourceAccess>, object: &Object, look: &[u64]) -> Result<bool> {
    Ok(ask(store.clone(), Question::Hides { object: object.to_string(), look: look.into() }).await? != 0)
}
