//! One page of a listing, with its keys as plain text. The library would refuse a whole page for one odd key.

use crate::bucket::Request;
use crate::error::{Error, Result};
use crate::object::{Head, Object, real_etag};
use chrono::DateTime;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use std::char::REPLACEMENT_CHARACTER;
use std::time::SystemTime;

#[derive(Clone, Default)]
pub(crate) struct Query {
    pub prefix: String,
    pub is_one_level: bool,
    pub after: Option<String>,
    pub token: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
pub(crate) struct Page {
    pub contents: Vec<Content>,
    pub common_prefixes: Vec<Folder>,
    pub next_continuation_token: Option<String>,
    encoding_type: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Content {
    pub key: String,
    pub size: u64,
    last_modified: String,
    e_tag: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Folder {
    pub prefix: String,
}

impl Page {
    fn keys(&mut self) -> impl Iterator<Item = &mut String> {
        let folders = self.common_prefixes.iter_mut().map(|it| &mut it.prefix);
        self.contents.iter_mut().map(|it| &mut it.key).chain(folders)
    }
}

impl Content {
    pub fn etag(&self) -> Option<String> {
        real_etag(self.e_tag.clone())
    }

    pub fn time(&self) -> Result<SystemTime> {
        let time = DateTime::parse_from_rfc3339(self.last_modified.trim());
        time.map(Into::into).map_err(|_| Error::other(format!("the server gives `{:.300}` no valid time", self.key)))
    }

    pub fn head(&self) -> Result<Head> {
        let modified_s = DateTime::<chrono::Utc>::from(self.time()?).timestamp();
        Ok(Head { etag: self.etag(), len: self.size, modified_s, ..Head::default() })
    }
}

impl Object {
    /// Some servers put U+FFFD for a character that XML can't hold. Only then are keys asked for encoded, since not every
    /// server encodes them as it says.
    pub(crate) async fn page(&self, query: &Query) -> Result<Page> {
        let mut plain = self.ask_for_page(query, None).await?;
        if !plain.keys().any(|key| key.contains(REPLACEMENT_CHARACTER)) {
            return Ok(plain);
        }
        let mut page = self.ask_for_page(query, Some("url")).await?;
        if page.encoding_type == "url" {
            page.keys().for_each(|key| *key = percent_decode_str(&key.replace('+', " ")).decode_utf8_lossy().into());
        }
        // SeaweedFS's token is its last key, never encoded. A garbled one would pass over other keys.
        if let Some(token) = page.next_continuation_token.clone().filter(|token| token.contains(REPLACEMENT_CHARACTER))
            && !page.keys().any(|key| key.trim_end_matches('/').ends_with(token.trim_end_matches('/')))
        {
            let why = format!("the server can't go on after `{token:.300}`, whose key has a control character");
            return Err(self.cant("list", Error::other(why)));
        }
        Ok(page)
    }

    async fn ask_for_page(&self, query: &Query, encoding: Option<&str>) -> Result<Page> {
        let pairs = [
            ("continuation-token", query.token.as_deref()),
            ("delimiter", query.is_one_level.then_some("/")),
            ("encoding-type", encoding),
            ("list-type", Some("2")),
            ("prefix", Some(&*query.prefix).filter(|prefix| !prefix.is_empty())),
            ("start-after", query.after.as_deref()),
        ];
        let query = &Vec::from_iter(pairs.into_iter().filter_map(|(name, value)| Some((name, value?))));
        let answer = self.bucket.send(Request { query, ..Default::default() }).await;
        let parse = |body: &[u8]| quick_xml::de::from_reader(body).map_err(|error| Error::other(error.to_string()));
        let mut page: Page = answer.and_then(|it| parse(it.body())).map_err(|error| self.cant("list", error))?;
        page.next_continuation_token.take_if(|token| token.trim().is_empty());
        Ok(page)
    }
}
