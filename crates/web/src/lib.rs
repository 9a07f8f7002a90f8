//! The one maker of HTTP clients for addresses that a program names.

mod addresses;
pub mod patience;

pub use addresses::{check_url, close_own_addresses, is_closed_address, open_addresses};

use reqwest::redirect::Policy;
use reqwest::{Client, ClientBuilder, Url};

const REDIRECTS_MAX: usize = 10;

/// For the address that a run's own service has given. No address is closed to it, so it follows no redirect.
pub fn client_for_service(url: &str) -> std::io::Result<Client> {
    let builder =
        Client::builder().redirect(Policy::none()).tls_backend_preconfigured(offshoot_trust::web_client_config(None)?);
    let host = Url::parse(url).ok().and_then(|url| Some(url.host_str()?.trim_matches(['[', ']']).to_owned()));
    let is_here =
        host.is_some_and(|it| it == "localhost" || it.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback()));
    if is_here { builder.no_proxy() } else { builder }.build().map_err(std::io::Error::other)
}

/// Its clients check where redirects and names lead. The URL that a request starts from needs [`check_url`].
pub fn client_builder() -> std::io::Result<ClientBuilder> {
    let redirects = Policy::custom(|next| {
        let was_secure = next.previous().iter().any(|url| url.scheme() == "https");
        match next.url().scheme() {
            "http" if was_secure => next.error("it redirects to an address without TLS"),
            _ if next.previous().len() > REDIRECTS_MAX => next.error("it redirects too often"),
            _ if next.previous().first().map(Url::origin) == Some(next.url().origin()) => next.follow(),
            _ if let Err(why) = check_url(next.url()) => next.error(why),
            _ => next.follow(),
        }
    });
    // A `Referer` would show the query, which may be a secret, to whichever server it is redirected to.
    let builder = Client::builder().user_agent("offshoot").redirect(redirects).referer(false);
    let builder = if addresses::are_any_closed() { builder.dns_resolver(addresses::OpenAddresses) } else { builder };
    let builder = builder.no_gzip().no_brotli().no_zstd().no_deflate();
    Ok(builder.tls_backend_preconfigured(offshoot_trust::web_client_config(None)?))
}
