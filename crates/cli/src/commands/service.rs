//! How a command reaches a service.

use crate::error::{Error, Result};
use offshoot_run::folder;
use offshoot_service::{Client, Destination, LOCAL_URL, TOKEN_FILE, TOKEN_VARIABLE, read_tokens};
use std::path::{Path, PathBuf};

const ID_DIGITS: usize = 16;

#[derive(clap::Args)]
pub struct ServiceArgs {
    /// The service's URL
    #[arg(long, value_name = "URL", env = "OFFSHOOT_SERVICE", default_value = LOCAL_URL, help_heading = "Service")]
    service: String,
    /// A file that holds its token [default: OFFSHOOT_SERVICE_TOKEN, or else that of a service started here]
    #[arg(long, value_name = "FILE", help_heading = "Service")]
    token_file: Option<PathBuf>,
    /// The certificates to trust instead of the system's, in PEM
    #[arg(long, value_name = "FILE", env = "OFFSHOOT_SERVICE_CA", help_heading = "Service")]
    ca_file: Option<std::ffi::OsString>,
}

impl ServiceArgs {
    /// It is checked only now, so that the variable can't keep a command from looking at a state folder.
    pub fn destination(&self) -> Result<Destination> {
        self.service.parse().map_err(|why| Error::invalid(format!("cannot use --service: {why}")))
    }

    pub fn with_client(&self, work: impl AsyncFnOnce(Client) -> Result) -> Result {
        let client = Client::new(self.destination()?, self.token()?, self.ca_file.as_deref().map(Path::new))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map_err(Error::failed_to("start"))?.block_on(work(client))
    }

    fn token(&self) -> Result<String> {
        let local = Path::new(folder::SERVICE).join(TOKEN_FILE);
        match (&self.token_file, std::env::var(TOKEN_VARIABLE)) {
            (Some(path), _) => Ok(read_tokens(path)?.swap_remove(0)),
            (_, Ok(token)) if !token.trim().is_empty() => Ok(token.trim().into()),
            _ if self.destination()?.is_this_machine() && local.exists() => Ok(read_tokens(&local)?.swap_remove(0)),
            _ => Err(Error::invalid(format!("the service needs a token: set {TOKEN_VARIABLE} or give --token-file"))),
        }
    }
}

/// `None` unless it has the form of a service's ids, and no folder has that name.
pub fn run_id(given: &Path) -> Option<&str> {
    given.to_str().filter(|id| id.len() == ID_DIGITS && id.bytes().all(|it| it.is_ascii_hexdigit()) && !given.exists())
}
