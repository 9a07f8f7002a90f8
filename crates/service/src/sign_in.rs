//! Takes a request's user from a sign-in proxy.
//!
//! The name counts only beside the proxy's secret, wherever the request comes from: commands run on loopback too. A browser
//! is signed in to the proxy whichever site makes it ask, so a request must also show that the service's own page has made it.

use crate::tokens::{Right, Tokens};
use crate::{Result, ServeOptions};
use axum::http::{HeaderMap, HeaderName, Method, header};
use std::path::PathBuf;

const SECRET_HEADER: HeaderName = HeaderName::from_static("offshoot-proxy-secret");
const SITE_HEADER: HeaderName = HeaderName::from_static("sec-fetch-site");

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Sign-in")]
#[command(group(clap::ArgGroup::new("users").multiple(true)))]
pub struct SignInOptions {
    /// The header in which a sign-in proxy names the user. The proxy must replace any that it is sent
    #[arg(long, value_name = "NAME", requires_all = ["proxy_secret_file", "public_url", "users"], value_parser = parse_header)]
    pub user_header: Option<HeaderName>,
    /// What that proxy sends as `Offshoot-Proxy-Secret`. While it is being changed, there can be one a line
    #[arg(long, value_name = "FILE", requires = "user_header")]
    pub proxy_secret_file: Option<PathBuf>,
    /// Users who may do everything, each as a line `USER [TEAM]`. Changes count at once
    #[arg(long, value_name = "FILE", requires = "user_header", group = "users")]
    pub user_file: Option<PathBuf>,
    /// Users who may look at every run and its logs, one a line
    #[arg(long, value_name = "FILE", requires = "user_header", group = "users")]
    pub read_user_file: Option<PathBuf>,
}

fn parse_header(text: &str) -> Result<HeaderName, &'static str> {
    let name = text.parse().map_err(|_| "expected a header's name, such as X-Forwarded-User")?;
    let is_taken = [SECRET_HEADER, SITE_HEADER, header::ORIGIN, header::AUTHORIZATION, header::COOKIE].contains(&name);
    if is_taken { Err("that header has another use") } else { Ok(name) }
}

pub struct Proxy {
    user_header: HeaderName,
    secrets: Tokens,
    /// That of the `--public-url`.
    origin: String,
}

impl Proxy {
    pub fn of(ServeOptions { sign_in, public_url, .. }: &ServeOptions) -> Result<Option<Self>> {
        let (Some(user_header), Some(file), Some(url)) = (&sign_in.user_header, &sign_in.proxy_secret_file, public_url)
        else {
            return Ok(None);
        };
        let mut secrets = Tokens::default();
        secrets.grant_file(Right::Read, file)?;
        Ok(Some(Self { user_header: user_header.clone(), secrets, origin: url.origin().ascii_serialization() }))
    }

    /// `None` unless the proxy has named one. The error says why the request can't be made in that user's name.
    pub fn user<'a>(&self, method: &Method, headers: &'a HeaderMap) -> Option<Result<&'a str, String>> {
        self.secrets.find(only(headers, &SECRET_HEADER)?)?;
        headers.get(&self.user_header)?;
        let Some(user) = only(headers, &self.user_header) else {
            return Some(Err(format!("the proxy must send one `{}`, in UTF-8", self.user_header)));
        };
        let is_change = ![Method::GET, Method::HEAD].contains(method);
        let has_other_origin =
            (is_change || headers.contains_key(header::ORIGIN)) && only(headers, &header::ORIGIN) != Some(&self.origin);
        // `none` is an address that the user has typed.
        let is_from_other_site =
            headers.get_all(SITE_HEADER).iter().any(|site| site != "same-origin" && site != "none");
        if has_other_origin || is_from_other_site {
            return Some(Err(format!("without a token, only the page at {} may ask this", self.origin)));
        }
        Some(Ok(user))
    }
}

/// A second one may be the client's own, which the proxy has kept.
fn only<'a>(headers: &'a HeaderMap, name: &HeaderName) -> Option<&'a str> {
    let mut values = headers.get_all(name).iter();
    str::from_utf8(values.next().filter(|_| values.next().is_none())?.as_bytes()).ok()
}
