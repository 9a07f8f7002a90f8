//! Where PostgreSQL is, and how the connection is protected. No error shows the URL, which may hold a password.

use super::postgres::cause;
use crate::{Error, Result};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket};
use std::path::Path;
use std::time::Duration;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode, TargetSessionAttrs};
use tokio_postgres_rustls::MakeRustlsConnect;

/// For each host, so that one which is gone leaves time for the others.
const CONNECT_TIME_MAX: Duration = Duration::from_millis(1500);
const DEFAULT_PORT: u16 = 5432;

#[derive(Clone)]
pub struct Address {
    pub(super) config: Config,
    /// `None` if it isn't to be used.
    pub(super) tls: Option<MakeRustlsConnect>,
}

impl Address {
    pub fn parse(url: &str) -> Result<Self> {
        let wrong = |why: String| Error::Invalid(format!("--database {why}"));
        let (place, query) = url.trim().split_once('?').unwrap_or((url.trim(), ""));
        if !["postgres://", "postgresql://"].iter().any(|scheme| place.starts_with(scheme)) {
            return Err(wrong("takes a URL such as postgres://USER:PASSWORD@HOST/DATABASE".into()));
        }
        // The library knows neither these modes nor this file.
        let (mut mode, mut roots, mut others) = (None, None, Vec::new());
        for pair in query.split('&') {
            match pair.split_once('=') {
                Some(("sslmode", "disable")) => mode = Some(SslMode::Disable),
                Some(("sslmode", "allow" | "prefer")) => mode = Some(SslMode::Prefer),
                Some(("sslmode", "require" | "verify-ca" | "verify-full")) => mode = Some(SslMode::Require),
                Some(("sslrootcert", file)) => {
                    roots = Some(percent_encoding::percent_decode_str(file).decode_utf8_lossy())
                }
                _ => others.push(pair),
            }
        }
        let config = format!("{place}?{}", others.join("&")).parse::<Config>();
        let mut config = config.map_err(|error| wrong(format!("can't be read: {}", cause(&error))))?;
        let is_here = config.get_hosts().iter().all(is_here) && config.get_hostaddrs().iter().all(IpAddr::is_loopback);
        let mode = mode.filter(|&mode| is_here || mode != SslMode::Prefer);
        let mode = mode.unwrap_or(if is_here && roots.is_none() { SslMode::Disable } else { SslMode::Require });
        // In a fixed order, a host that takes connections and then says nothing would hide those after it.
        config
            .ssl_mode(mode)
            .target_session_attrs(TargetSessionAttrs::ReadWrite)
            .load_balance_hosts(LoadBalanceHosts::Random);
        config.connect_timeout(config.get_connect_timeout().copied().unwrap_or(CONNECT_TIME_MAX));
        config.application_name(config.get_application_name().unwrap_or("offshoot").to_owned());
        let tls = (mode != SslMode::Disable).then(|| tls(roots.as_deref().filter(|file| *file != "system")));
        Ok(Self { config, tls: tls.transpose()? })
    }

    /// This machine's address on its way to the database. It blocks, and sends nothing there.
    pub fn local_ip(&self) -> Option<IpAddr> {
        let hosts = self.config.get_hosts().iter().filter(|host| !is_here(host)).filter_map(name);
        hosts.filter_map(|host| (host, DEFAULT_PORT).to_socket_addrs().ok()).flatten().find_map(|far| {
            let any = if far.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
            let socket = UdpSocket::bind((any, 0)).ok()?;
            Some(socket.connect(far).and_then(|()| socket.local_addr()).ok()?.ip())
        })
    }
}

fn name(host: &Host) -> Option<&str> {
    match host {
        Host::Tcp(name) => Some(name),
        #[cfg(unix)]
        Host::Unix(_) => None,
    }
}

fn is_here(host: &Host) -> bool {
    name(host).is_none_or(|name| name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()))
}

/// The server's certificate and name are always checked: against those in the file, or else the system's.
fn tls(roots: Option<&str>) -> Result<MakeRustlsConnect> {
    let config = offshoot_trust::client_config(roots.map(Path::new));
    Ok(MakeRustlsConnect::new(config.map_err(Error::cannot("set up TLS for the database"))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_machine_is_reached_without_tls_unless_the_url_says_so() {
        for (url, mode) in [
            ("postgres://u@127.0.0.1/d", SslMode::Disable),
            (" postgresql://u@localhost:1,[::1]:2/d\n", SslMode::Disable),
            ("postgres://u@db.example/d?sslmode=prefer", SslMode::Require),
            ("postgres://u@localhost/d?sslmode=allow", SslMode::Prefer),
            ("postgres://u@localhost,db.example/d", SslMode::Require),
            ("postgres://u@db.example/d?connect_timeout=3&sslmode=disable", SslMode::Disable),
            ("postgres://u@localhost/d?sslmode=verify-full&sslrootcert=system", SslMode::Require),
        ] {
            assert_eq!(Address::parse(url).unwrap().config.get_ssl_mode(), mode, "{url}");
        }
    }

    #[test]
    fn no_refusal_shows_the_password() {
        for url in ["mysql://u:hidden@h/d", "postgres://u:hidden@h:x/d", "postgres://u:hidden@h/d?sslmode=maybe"] {
            let refusal = Address::parse(url).err().unwrap().to_string();
            assert!(refusal.starts_with("--database") && !refusal.contains("hidden"), "{refusal}");
        }
    }
}
