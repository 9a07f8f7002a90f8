//! Checks and reads what a forge sends. Nothing of it is used but a ref's name, and a pull request if there is no token to ask with.

use crate::file::read_key;
use crate::{Forge, Pipeline, PullRequest, is_commit_id};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::header::HeaderMap;
use serde_json::Value;

/// Where to look.
#[derive(Clone, Debug, PartialEq)]
pub enum Hint {
    /// With the name of the ref.
    Push(String),
    PullRequest(PullRequest),
}

#[derive(Debug, PartialEq)]
pub enum HookError {
    /// The pipeline takes none.
    Closed,
    Unsigned(&'static str),
    Malformed(&'static str),
    /// The secret can't be read.
    Unavailable(String),
}

impl Pipeline {
    /// `None` if it is sound, but tells of nothing that could start a run.
    pub fn read_hook(&self, headers: &HeaderMap, body: &[u8]) -> Result<Option<Hint>, HookError> {
        let (forge, file) = self.forge.zip(self.hook_secret_file.as_deref()).ok_or(HookError::Closed)?;
        forge.verify(&read_key(file).map_err(HookError::Unavailable)?, headers, body)?;
        forge.read(headers, body)
    }
}

/// In constant time.
fn are_equal(one: &str, other: &str) -> bool {
    blake3::hash(one.as_bytes()) == blake3::hash(other.as_bytes())
}

fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

impl Forge {
    fn verify(self, secret: &str, headers: &HeaderMap, body: &[u8]) -> Result<(), HookError> {
        let header = |name| header(headers, name);
        let sign = |key: &[u8], text: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text);
        let signing_key = secret.strip_prefix("whsec_").and_then(|key| BASE64_STANDARD.decode(key).ok());
        let is_right = match self {
            // The form of Standard Webhooks.
            Self::GitLab if let Some((key, given)) = signing_key.zip(header("webhook-signature")) => {
                let [id, time] = ["webhook-id", "webhook-timestamp"].map(|name| header(name).unwrap_or_default());
                let due = BASE64_STANDARD.encode(sign(&key, &[format!("{id}.{time}.").as_bytes(), body].concat()));
                Some(given.split(' ').any(|given| are_equal(given, &format!("v1,{due}"))))
            }
            Self::GitLab => header("x-gitlab-token").map(|given| are_equal(given, secret)),
            Self::Gitea | Self::GitHub => {
                let due =
                    String::from_iter(sign(secret.as_bytes(), body).as_ref().iter().map(|it| format!("{it:02x}")));
                let given = header("x-hub-signature-256").and_then(|it| it.strip_prefix("sha256="));
                let given = given.or(header("x-gitea-signature").filter(|_| self == Self::Gitea));
                given.filter(|given| !given.is_empty()).map(|given| are_equal(given, &due))
            }
        };
        match is_right {
            Some(true) => Ok(()),
            Some(false) => {
                Err(HookError::Unsigned("the hook's signature is wrong: its secret isn't that in `hook_secret_file`"))
            }
            None => Err(HookError::Unsigned("the hook has no signature: give it the secret in `hook_secret_file`")),
        }
    }

    /// Headers aren't signed, so it goes by the body.
    fn read(self, headers: &HeaderMap, body: &[u8]) -> Result<Option<Hint>, HookError> {
        // GitHub's default.
        let is_form =
            header(headers, "content-type").is_some_and(|it| it.starts_with("application/x-www-form-urlencoded"));
        let json: Result<Value, _> = match body.strip_prefix(b"payload=").filter(|_| is_form) {
            Some(field) => {
                let field = Vec::from_iter(field.iter().map(|&byte| if byte == b'+' { b' ' } else { byte }));
                serde_json::from_slice(&Vec::from_iter(percent_encoding::percent_decode(&field)))
            }
            None => serde_json::from_slice(body),
        };
        let json = json.ok().filter(Value::is_object).ok_or(HookError::Malformed("the hook isn't a JSON object"))?;
        let described = match self {
            Self::GitLab => json.get("object_attributes").filter(|_| json["object_kind"] == "merge_request"),
            _ => json.get("pull_request").filter(|it| it.get("head").is_some()),
        };
        if let Some(mut described) = described.filter(|it| it.is_object()).cloned() {
            if described.get("number").is_none() {
                described["number"] = json["number"].clone();
            }
            let found = self.read_pull_request(&described);
            let found = found.ok_or(HookError::Malformed("the pull request lacks its number, commit or target"))?;
            let is_open = found.is_open && json["action"] != "closed";
            return Ok(Some(Hint::PullRequest(PullRequest { is_open, ..found })));
        }
        let is_pushed = |name: &&str| name.starts_with("refs/heads/") || name.starts_with("refs/tags/");
        let ref_name =
            json["ref"].as_str().filter(is_pushed).filter(|_| json["after"].as_str().is_some_and(is_commit_id));
        Ok(ref_name.map(|name| Hint::Push(name.into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn headers(pairs: &[(&'static str, &str)]) -> HeaderMap {
        pairs.iter().map(|&(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect()
    }

    #[test]
    fn the_examples_of_github_and_of_standard_webhooks_are_taken_and_nothing_else() {
        let github =
            [("x-hub-signature-256", "sha256=757107ea0eb2509fc211221cce984b8a37570b6d7586c22c46f4379c8b043e17")];
        let standard = [
            ("webhook-id", "msg_p5jXN8AQM9LWM0D4loKWxJek"),
            ("webhook-timestamp", "1614265330"),
            ("webhook-signature", "v1,other v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="),
        ];
        for (forge, secret, given, body) in [
            (Forge::GitHub, "It's a Secret to Everybody", &github[..], "Hello, World!"),
            (Forge::GitLab, "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw", &standard, r#"{"test": 2432232314}"#),
        ] {
            assert_eq!(forge.verify(secret, &headers(given), body.as_bytes()), Ok(()));
            assert!(forge.verify(secret, &headers(given), &body.as_bytes()[1..]).is_err());
            assert!(forge.verify(&secret.replace('S', "T"), &headers(given), body.as_bytes()).is_err());
            assert!(forge.verify(secret, &headers(&[]), body.as_bytes()).is_err());
        }
    }

    #[test]
    fn a_form_means_the_same_as_json_and_a_deletion_starts_nothing() {
        let form = headers(&[("content-type", "application/x-www-form-urlencoded")]);
        let read = |digit: &str| {
            let body =
                format!("payload=%7B%22ref%22:+%22refs/heads/a%2Bb%22,%22after%22:%22{}%22%7D", digit.repeat(40));
            Forge::GitHub.read(&form, body.as_bytes()).unwrap()
        };
        assert_eq!([read("a"), read("0")], [Some(Hint::Push("refs/heads/a+b".into())), None]);
    }
}
