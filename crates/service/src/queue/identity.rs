//! Makes OpenID Connect tokens for runs.
//!
//! Each [key for secrets](super::secrets) has a signing key, which is in the database, encrypted with it. So replicas agree, and
//! both are rotated at once: the first signs, and all are published.

use super::Queue;
use super::opening::{first, setting};
use super::secrets::Keys;
use crate::model::{Run, RunStatus};
use crate::{Error, Result, blocking, now, random_hex};
use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::rsa::{KeyPair, KeySize};
use aws_lc_rs::signature::{KeyPair as _, RSA_PKCS1_SHA256};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use offshoot_graph::identity::HEADER_START;
use offshoot_run::identity::{mark, password};
use serde_json::{Value, json};

const LIFE_SECONDS: u64 = 900;
/// For a verifier whose clock is behind.
const LEEWAY_SECONDS: u64 = 60;
const AUDIENCE_BYTES_MAX: usize = 1024;
/// OpenID Connect allows 255 characters of ASCII, and Google 127.
const SUBJECT_BYTES_MAX: usize = 127;

fn public_part(key: &KeyPair) -> Value {
    // In DER, the exponent's three bytes are last. Its tag and length come after the modulus.
    let (start, exponent) = key.public_key().as_ref().split_last_chunk::<3>().expect("it is an RSA key");
    let modulus = &start[start.len() - 2 - key.public_modulus_len()..start.len() - 2];
    let [n, e] = [modulus, exponent].map(|number| BASE64.encode(number));
    json!({ "kty": "RSA", "use": "sig", "alg": "RS256", "kid": blake3::hash(n.as_bytes()).to_hex()[..32], "n": n, "e": e })
}

/// Only what the service has verified, so nothing of its name or its labels.
fn claims(run: &Run) -> Value {
    let mut claims = json!({ "sub": format!("team:{}:submitted", run.team), "team": run.team, "run": run.id });
    if let Some(trigger) = &run.trigger {
        let (pipeline, event, name) = (&trigger.pipeline, json!(trigger.kind), &trigger.ref_name);
        claims["sub"] =
            format!("team:{}:pipeline:{pipeline}:{}:{name}", run.team, event.as_str().unwrap_or_default()).into();
        (claims["pipeline"], claims["repository"]) = (json!(pipeline), json!(trigger.repository));
        (claims["ref"], claims["commit"], claims["event"]) = (json!(name), json!(trigger.commit), event);
    }
    claims["sub"] = subject(claims["sub"].as_str().unwrap_or_default()).into();
    claims
}

/// One that a verifier might refuse is cut, and ends in a hash of the whole. No ref has a `~`.
fn subject(whole: &str) -> String {
    if whole.is_ascii() && whole.len() <= SUBJECT_BYTES_MAX {
        return whole.into();
    }
    let end = format!("~{:.32}", blake3::hash(whole.as_bytes()).to_hex());
    let mut start = percent_encoding::utf8_percent_encode(whole, percent_encoding::CONTROLS).to_string();
    start.truncate(SUBJECT_BYTES_MAX - end.len());
    start + &end
}

impl Queue {
    /// A pipeline's name may have gone to another repository, which a cloud now trusts under it.
    fn may_have_identity(&self, run: &Run) -> bool {
        run.trigger.as_ref().is_none_or(|trigger| !trigger.is_fork && self.pipeline_of(trigger, &run.team).is_ok())
    }

    pub fn issuer(&self) -> String {
        self.options.own_public_url().trim_end_matches('/').into()
    }

    /// Where the run's engines get its tokens.
    pub(super) fn identity_url(&self, run: &Run) -> Option<String> {
        self.may_have_identity(run).then(|| format!("{}/v1/identities/{}", self.issuer(), run.id))
    }

    /// It is made when it is first needed.
    async fn signing_key(&self, token: String) -> Result<KeyPair> {
        let name =
            format!("identity {}", blake3::Hash::from(blake3::derive_key("offshoot signing key 1", token.as_bytes())));
        let (keys, sought) = (Keys::of(&[token]), name.clone());
        let stored = match self.database.read(move |db| setting(db, &sought)).await? {
            Some(stored) => stored,
            None => {
                let make = || Ok(BASE64.encode(KeyPair::generate(KeySize::Rsa2048)?.as_der()?.as_ref()));
                let made =
                    blocking(move || make().map_err(Error::cannot::<aws_lc_rs::error::Unspecified>("make a key")))
                        .await?;
                let (new, name) = (keys.encrypt(&name, &made)?, name.clone());
                self.database.write(move |db| first(db, &name, &new)).await?
            }
        };
        let key = keys.decrypt(&name, &stored).and_then(|text| KeyPair::from_pkcs8(&BASE64.decode(text).ok()?).ok());
        key.ok_or_else(|| Error::Failed("the key for identities is damaged".into()))
    }

    pub async fn public_keys(&self) -> Result<Value> {
        let mut keys = Vec::new();
        for token in self.keys.in_use() {
            keys.push(public_part(&self.signing_key(token).await?));
        }
        Ok(json!({ "keys": keys }))
    }

    /// `None` if the password is wrong.
    pub async fn identity_token(&self, id: &str, given: &str, audience: &str) -> Result<Option<String>> {
        let given = blake3::Hash::from_hex(given).ok();
        let Some(run_key) = self.keys.for_run(id).into_iter().find(|key| Some(password(key)) == given) else {
            return Ok(None);
        };
        let run = self.run(id).await?;
        if run.status != RunStatus::Running || !self.may_have_identity(&run) {
            return Err(Error::Conflict("the run isn't running here, is a fork's, or has lost its pipeline".into()));
        } else if !(1..=AUDIENCE_BYTES_MAX).contains(&audience.len()) {
            return Err(Error::Invalid(format!("an audience has 1 to {AUDIENCE_BYTES_MAX} bytes")));
        }
        let (key, mut claims, time) =
            (self.signing_key(self.keys.in_use().remove(0)).await?, claims(&run), now() as u64);
        (claims["iss"], claims["aud"]) = (self.issuer().into(), audience.into());
        (claims["iat"], claims["nbf"], claims["exp"]) =
            (time.into(), (time - LEEWAY_SECONDS).into(), (time + LIFE_SECONDS).into());
        claims["jti"] = format!("{}-{}", mark(&run_key), random_hex(16)?).into();
        let header =
            format!(r#"{HEADER_START}{}","typ":"JWT"}}"#, public_part(&key)["kid"].as_str().unwrap_or_default());
        let text = [header, claims.to_string()].map(|part| BASE64.encode(part)).join(".");
        let (mut signature, random) = (vec![0; key.public_modulus_len()], aws_lc_rs::rand::SystemRandom::new());
        key.sign(&RSA_PKCS1_SHA256, &random, text.as_bytes(), &mut signature).map_err(Error::cannot("sign a token"))?;
        Ok(Some(format!("{text}.{}", BASE64.encode(signature))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn any_subject_is_short_ascii_and_its_own() {
        let (mut random, mut seen) = (fastrand::Rng::with_seed(1), BTreeMap::new());
        for _ in 0..5000 {
            let start = format!("team:web:pipeline:web:push:refs/heads/{}", "a".repeat(random.usize(..6) * 42));
            let end = (0..random.usize(..8)).map(|_| ["a", "ö", "%C3%B6", "/", "😀"][random.usize(..5)]);
            let whole = start + &String::from_iter(end);
            let short = subject(&whole);
            assert!(
                short.is_ascii() && short.len() <= 127 && short.starts_with("team:web:pipeline:web:push:refs/heads/")
            );
            assert_eq!(short == whole, whole.is_ascii() && whole.len() <= 127);
            assert_eq!(*seen.entry(short).or_insert(whole.clone()), whole);
        }
    }
}
