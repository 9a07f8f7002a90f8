//! Who may have a version. A tool may write a secret in its folders in any form, so none is looked for.

use crate::protocol::Digest;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Stands for the values that a variable had in earlier versions. No command has it.
const EARLIER: Digest = [0; 32];

/// Variables, with the hashes of their values.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Secrets(BTreeSet<(String, Digest)>);

impl Secrets {
    pub fn new(key: &Digest, secrets: &[(String, Bytes)]) -> Self {
        Self(secrets.iter().map(|(name, value)| (name.clone(), blake3::keyed_hash(key, value).into())).collect())
    }

    /// Whether a command with these may have what was `made_with` those. Within a scope, a secret may be renewed.
    pub fn cover(&self, made_with: &Self, is_own_scope: bool) -> bool {
        made_with.0.difference(&self.0).all(|(name, _)| is_own_scope && self.0.iter().any(|(own, _)| own == name))
    }

    /// Those of a version that is made with these, from one that was made with `parent`.
    pub fn after(&self, parent: &Self) -> Self {
        let earlier = parent.0.difference(&self.0).map(|(name, _)| (name.clone(), EARLIER));
        Self(self.0.iter().cloned().chain(earlier).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewed_secret_opens_a_version_only_in_its_scope() {
        let [old, new] = ["old", "new"].map(|value| Secrets::new(&[1; 32], &[("TOKEN".into(), value.into())]));
        let covers = |own: &Secrets, made_with: &Secrets| [true, false].map(|is_own| own.cover(made_with, is_own));
        assert_eq!(covers(&old, &old.after(&old)), [true, true]);
        assert_eq!(covers(&new, &old), [true, false]);
        assert_eq!(covers(&new, &new.after(&new.after(&old))), [true, false]);
        assert_eq!(covers(&Secrets::default(), &old), [false, false]);
    }
}
