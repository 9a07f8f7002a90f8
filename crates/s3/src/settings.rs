//! The server, the keys and the encryption, from the environment and a profile.
//!
//! Left to itself the library asks the machine's metadata service for keys. Here each source of keys is used only if
//! a variable names it.

use crate::error::{Error, Result};
use crate::profile::Profile;
use crate::renewal::Source;
use object_store::aws::AmazonS3Builder;
use std::path::PathBuf;
use std::sync::OnceLock;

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
    /// A file of further authorities to trust.
    pub ca_bundle: Option<PathBuf>,
    /// Whether answers are compared with the store's checksums and ETags.
    pub compares_checksums: bool,
    pub has_keys_of_profile: bool,
    /// It has all of the above, and the keys.
    pub builder: AmazonS3Builder,
}

pub fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

impl Settings {
    pub fn get() -> Result<&'static Self> {
        static SETTINGS: OnceLock<Settings> = OnceLock::new();
        SETTINGS.get().map_or_else(|| Self::read().map(|read| SETTINGS.get_or_init(|| read)), Ok)
    }

    fn read() -> Result<Self> {
        let in_headers = ["AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"];
        let is_unfit = |name: &&str| variable(name).is_some_and(|text| !text.bytes().all(|it| it.is_ascii_graphic()));
        if let Some(name) = in_headers.into_iter().chain(ENCRYPTION.map(|(name, _)| name)).find(is_unfit) {
            return Err(Error::other(format!("{name} holds a space or a line break")));
        }
        let (builder, has_keys_of_profile) = find_keys()?;
        let profile = Profile::open(variable("AWS_PROFILE").as_deref()).map_err(Error::other)?;
        let region = variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION"));
        let region = region.or_else(|| profile.entry("region").map(Into::into)).unwrap_or(DEFAULT_REGION.into());
        let endpoint = find_endpoint(&profile, &region)?;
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
        let ca_bundle = profile.setting("ca_bundle").map(PathBuf::from);
        let compares_checksums =
            !is_set(&profile, "response_checksum_validation", ["when_supported", "when_required"])?;
        Ok(Self { region, endpoint, encryption, ca_bundle, compares_checksums, has_keys_of_profile, builder })
    }
}

/// Whether a setting has the second of its two values.
fn is_set(profile: &Profile, name: &str, [off, on]: [&str; 2]) -> Result<bool> {
    match profile.setting(name).map(|value| value.to_ascii_lowercase()) {
        Some(value) if value != off && value != on => {
            Err(Error::other(format!("the AWS setting `{name}` must be `{off}` or `{on}`, not `{value}`")))
        }
        value => Ok(value.is_some_and(|value| value == on)),
    }
}

fn find_endpoint(profile: &Profile, region: &str) -> Result<String> {
    let is_true = |name| is_set(profile, name, ["false", "true"]);
    let may_be_given = !is_true("ignore_configured_endpoint_urls")?;
    if variable("AWS_ENDPOINT_URL_S3").or_else(|| variable("AWS_ENDPOINT_URL")).is_none() {
        profile.check_understood().map_err(Error::other)?;
    }
    match profile.setting("endpoint_url").filter(|_| may_be_given) {
        Some(endpoint) => Ok(endpoint),
        None if is_true("use_fips_endpoint")? => Err(Error::other(
            "the AWS setting `use_fips_endpoint` isn't supported, since buckets are addressed by path",
        )),
        None if is_true("use_dualstack_endpoint")? => Ok(format!("https://s3.dualstack.{region}.amazonaws.com")),
        None => Ok(format!("https://s3.{region}.amazonaws.com")),
    }
}

/// Also says whether they are a profile's.
fn find_keys() -> Result<(AmazonS3Builder, bool)> {
    let builder = AmazonS3Builder::new();
    let source = KEY_SOURCES.iter().position(|(needed, _)| needed.iter().all(|name| variable(name).is_some()));
    // As in Amazon's own tools, only keys that are given outright come before a profile.
    if let Some(name) = variable("AWS_PROFILE").filter(|_| source != Some(0)) {
        return Ok((builder.with_credentials(Source::Profile(name).renewing()), true));
    }
    if let Some((needed, optional)) = source.map(|source| KEY_SOURCES[source]) {
        return Ok((pass_on(builder, needed.iter().chain(optional).copied()), false));
    }
    if variable("AWS_EC2_METADATA_DISABLED").is_some_and(|value| value.eq_ignore_ascii_case("false")) {
        let address = variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
        let address = address.iter().map(|address| address.trim_end_matches('/'));
        return Ok((address.fold(builder, AmazonS3Builder::with_metadata_endpoint), false));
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
