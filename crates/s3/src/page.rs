//! One page of a listing, with its keys as plain text. The library would refuse a whole page for one odd key.

use crate::bucket::Request;
use crate::error::{Error, Result};
use crate::object::{Head, Object, real_etag};
use chrono::DateTime;
use serde::Deserialize;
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
    pub(crate) async fn page(&self, query: &Query) -> Result<Page> {
        let pairs = [
            ("continuation-token", query.token.as_deref()),
            ("delimiter", query.is_one_level.then_some("/")),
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
