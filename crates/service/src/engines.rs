//! The orchestrator that all runs share.

use crate::folder::save_private;
use crate::tokens::{ensure_token_file, read_tokens};
use crate::{Error, Result, ServeOptions};
use clap::{Args, FromArgMatches};
use offshoot_orchestrator::overview::{Overview, is_built_in};
use offshoot_orchestrator::parked::ParkedClient;
use offshoot_orchestrator::{RootClient, Service, ServiceOptions};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Roots that outlive the service come back to the same port. Systems give none of these to outgoing connections, so
/// it is likely to be free still.
const PORTS: Range<u16> = 20_000..32_000;
const PORT_TRIES_MAX: usize = 100;

pub struct Engines {
    pub url: String,
    pub token_file: PathBuf,
    /// If roots are to run on its hosts.
    pub roots: Option<RootClient>,
    embedded: Option<Service>,
}

impl Engines {
    pub async fn start(options: &ServeOptions) -> Result<Self> {
        options.releases.keep_own().map_err(|error| Error::Invalid(error.to_string()))?;
        if let (Some(url), Some(token_file)) = (&options.orchestrator, &options.orchestrator_token_file) {
            let token = read_tokens(token_file)?.swap_remove(0);
            let roots = options.roots_on_hosts.then(|| RootClient::new(url, token, options.root_address()));
            let roots = roots.transpose().map_err(|error| Error::Invalid(error.to_string()))?;
            let token_file = std::path::absolute(token_file).map_err(Error::cannot("find the working directory"))?;
            return Ok(Self { url: url.clone(), token_file, roots, embedded: None });
        }
        let token_file = options.data.join("orchestrator.token");
        ensure_token_file(&token_file)?;
        let token = read_tokens(&token_file)?.swap_remove(0);
        let defaults = ServiceOptions::augment_args(clap::Command::new("")).get_matches_from(["", "--backend=local"]);
        let settings = ServiceOptions {
            listen: (Ipv4Addr::LOCALHOST, choose_port(&options.data.join("orchestrator.port"))?).into(),
            common: options.local.clone(),
            stock: options.stock.clone(),
            releases: options.releases.clone(),
            is_embedded: true,
            ..ServiceOptions::from_arg_matches(&defaults).expect("every option has a default")
        };
        let embedded = Service::start(settings, token.clone(), token).await;
        let embedded = embedded.map_err(Error::cannot("start the orchestrator"))?;
        // With TLS, a root tells its token to nothing else that takes the port while the service is down.
        Ok(Self { url: format!("tls://{}", embedded.address()), token_file, roots: None, embedded: Some(embedded) })
    }

    /// The content of its token's file.
    pub fn token(&self) -> Result<String> {
        std::fs::read_to_string(&self.token_file).map_err(Error::cannot("read the orchestrator's token"))
    }

    pub fn parked_client(&self) -> Result<ParkedClient> {
        let token = read_tokens(&self.token_file)?.swap_remove(0);
        ParkedClient::new(&self.url, token).map_err(|error| Error::Invalid(error.to_string()))
    }

    pub async fn overview(&self) -> Result<Overview> {
        let token = read_tokens(&self.token_file)?.swap_remove(0);
        Overview::ask(&self.url, &token).await.map_err(Error::cannot("ask the orchestrator for its hosts"))
    }

    /// As in an [`Overview`]. Only the built-in orchestrator tells of any.
    pub async fn orphans_age(&self) -> Result<Option<Duration>> {
        let token = read_tokens(&self.token_file)?.swap_remove(0);
        match self.overview().await {
            Err(_) if matches!(is_built_in(&self.url, &token).await, Ok(false)) => Ok(None),
            overview => Ok(overview?.orphans_age),
        }
    }

    /// Spent on started, unused engines. An orchestrator of its own counts that itself.
    pub fn warm_seconds(&self) -> f64 {
        self.embedded.as_ref().map_or(0.0, |service| service.usage().warm_time.as_secs_f64())
    }
}

fn choose_port(file: &Path) -> Result<u16> {
    let is_free = |port: &u16| TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok();
    match std::fs::read_to_string(file).ok().and_then(|text| text.trim().parse().ok()) {
        Some(port) if is_free(&port) => return Ok(port),
        Some(port) => log!("port {port} is taken now, so runs that are under way get no more engines until resumed"),
        None => {}
    }
    let port = std::iter::repeat_with(|| fastrand::u16(PORTS)).take(PORT_TRIES_MAX).find(is_free);
    let port = port.ok_or(Error::Failed(format!("no port in {PORTS:?} is free for the orchestrator")))?;
    save_private(file, &format!("{port}\n")).map(|()| port)
}
