//! Every engine knows all of its run's secrets, since any may reach it as data. So text is masked where it is made.

use bytes::Bytes;
use offshoot_graph::identity;

/// Hides all of a run's secrets in a text.
pub type Mask = Box<dyn Fn(Bytes) -> Bytes + Send>;
pub type MakeMask = fn(&[Bytes]) -> Mask;

/// Without one that is unknown. Engines have masked that, and `finally` must still be told how the run has ended.
pub(crate) fn known(secrets: &crate::Secrets) -> Vec<Bytes> {
    secrets.values().filter(|value| *value != offshoot_graph::UNKNOWN_SECRET).cloned().collect()
}

/// What a command's `env` gets for a place.
pub(crate) fn value_at(secrets: &crate::Secrets, place: &[u8]) -> Option<Bytes> {
    match identity::audience(place) {
        Some(audience) => secrets.get(identity::PLACE.as_bytes()).map(|ticket| identity::request(ticket, audience)),
        None => secrets.get(place).cloned(),
    }
}

pub(crate) struct KnownSecrets {
    values: Vec<Bytes>,
    make_mask: MakeMask,
    mask: Option<Mask>,
}

impl KnownSecrets {
    pub fn none(make_mask: MakeMask) -> Self {
        Self { values: Vec::new(), make_mask, mask: None }
    }

    pub fn learn(&mut self, values: &[Bytes]) {
        if self.mask.is_none() && !values.is_empty() {
            (self.values, self.mask) = (values.into(), Some((self.make_mask)(values)));
        }
    }

    pub fn values(&self) -> Vec<Bytes> {
        self.values.clone()
    }

    /// For a text that wasn't cut short.
    pub fn masked(&self, text: String) -> String {
        if self.mask.is_none() { text } else { String::from_utf8_lossy(&self.masked_bytes(text.into())).into() }
    }

    pub fn masked_bytes(&self, text: Bytes) -> Bytes {
        let Some(mask) = &self.mask else { return text };
        // No secret has a zero byte, so the text's end isn't taken for the start of one.
        let shown = mask([&text[..], b"\0"].concat().into());
        shown.slice(..shown.len() - usize::from(shown.ends_with(b"\0")))
    }
}
