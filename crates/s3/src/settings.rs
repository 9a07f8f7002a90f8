//! The server, the keys and the encryption, from the environment.
//!
//! Left to itself the library asks the machine's metadata service for keys. Here each source of keys is used only if
//! a variable names it.

use crate::error::{Error, Result};
use crate::profile::Profile;
use crate::renewal::Source;
use object_store::aws::AmazonS3Builder;
use std::path::PathBuf;

const DEFAULT_REGION: &str = "us-east-1";

/// The sources that the library knows, in order: the variables that each needs, and those that it may have too. The
/// library's options have the same names in lower case.
const KEY_SOURCES: [(&[&str], &[&str]); 4] = [
    (&["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], &["AWS_SESSION_TOKEN"]),
    (&["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"], &["AWS_ROLE_SESSION_NAME", "AWS_ENDPOINT_URL_STS"]),
    (&["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"], &[]),
    (&["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"], &[]),
];

/// Each variable, and the header that it sets.
const ENCRYPTION: [(&str, &str); 2] = [
    ("AWS_SERVER_SIDE_ENCRYPTION", "x-amz-server-side-encryption"),
    ("AWS_SSE_KMS_KEY_ID", "x-amz-server-side-encryption-aws-kms-key-id"),
];

pub struct Settings {
    pub region: String,
    /// With no `/` at its end.
    pub endpoint: String,
    /// The headers of a request that makes an object.
    pub encryption: Vec<(&'static str, String)>,
    pub has_profile: bool,
    /// It has all of the above, and the keys.
    pub builder: AmazonS3Builder,
}

pub fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

/// A file of further authorities to trust.
pub fn ca_bundle() -> Option<PathBuf> {
    let from_profile = || Profile::open(&variable("AWS_PROFILE")?).ok()?.setting("ca_bundle");
    variable("AWS_CA_BUNDLE").or_else(from_profile).map(PathBuf::from)
}

impl Settings {
    pub fn from_environment() -> Result<Self> {
        let in_headers = ["AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"];
        let is_unfit = |name: &&str| variable(name).is_some_and(|text| !text.bytes().all(|it| it.is_ascii_graphic()));
        if let Some(name) = in_headers.into_iter().chain(ENCRYPTION.map(|(name, _)| name)).find(is_unfit) {
            return Err(Error::other(format!("{name} holds a space or a line break")));
        }
        let (builder, profile) = find_keys()?;
        let from_profile = |name| profile.as_ref().and_then(|profile| profile.setting(name));
        let region = variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION"));
        let region = region.or_else(|| from_profile("region")).unwrap_or(DEFAULT_REGION.into());
        let endpoint = variable("AWS_ENDPOINT_URL_S3").or_else(|| variable("AWS_ENDPOINT_URL"));
        let endpoint = endpoint.or_else(|| from_profile("endpoint_url"));
        let endpoint = endpoint.unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
        let is_web = |url: &reqwest::Url| matches!(url.scheme(), "https" | "http");
        let Some(endpoint) = reqwest::Url::parse(&endpoint).ok().filter(is_web) else {
            return Err(Error::other(format!(
                "the endpoint `{endpoint}` must be a URL that starts with `https://` or `http://`"
            )));
        };
        let endpoint = endpoint.as_str().trim_end_matches('/').to_owned();
        if variable(ENCRYPTION[1].0).is_some() && variable(ENCRYPTION[0].0).is_none() {
            return Err(Error::other("AWS_SSE_KMS_KEY_ID needs AWS_SERVER_SIDE_ENCRYPTION=aws:kms"));
        }
        let builder = pass_on(builder, ENCRYPTION.map(|(name, _)| name)).with_region(&region).with_endpoint(&endpoint);
        let encryption = ENCRYPTION.iter().filter_map(|(name, header)| Some((*header, variable(name)?))).collect();
        Ok(Self { region, endpoint, encryption, has_profile: profile.is_some(), builder })
    }
}

fn find_keys() -> Result<(AmazonS3Builder, Option<Profile>)> {
    let builder = AmazonS3Builder::new();
    let source = KEY_SOURCES.iter().position(|(needed, _)| needed.iter().all(|name| variable(name).is_some()));
    // As in Amazon's own tools, only keys that are given outright come before a profile.
    if let Some(name) = variable("AWS_PROFILE").filter(|_| source != Some(0)) {
        let profile = Profile::open(&name)?;
        return Ok((builder.with_credentials(Source::Profile(name).renewing()), Some(profile)));
    }
    if let Some((needed, optional)) = source.map(|source| KEY_SOURCES[source]) {
        return Ok((pass_on(builder, needed.iter().chain(optional).copied()), None));
    }
    if variable("AWS_EC2_METADATA_DISABLED").is_some_and(|value| value.eq_ignore_ascii_case("false")) {
        let address = variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
        let address = address.iter().map(|address| address.trim_end_matches('/'));
        return Ok((address.fold(builder, AmazonS3Builder::with_metadata_endpoint), None));
    }
    Err(Error::other(
        "it needs keys in the environment of the engine that uses it: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
         AWS_PROFILE, or those of a web identity or a container. For the machine's own role, set \
         AWS_EC2_METADATA_DISABLED=false",
    ))
}

fn pass_on<'a>(builder: AmazonS3Builder, names: impl IntoIterator<Item = &'a str>) -> AmazonS3Builder {
    names.into_iter().filter_map(|name| Some((name, variable(name)?))).fold(builder, |builder, (name, value)| {
        builder.with_config(name.to_ascii_lowercase().parse().expect("the library has this option"), value)
    })
}
