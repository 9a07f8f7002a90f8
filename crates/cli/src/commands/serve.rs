//! `offshoot serve`: the run service.

use crate::Treatments;
use crate::error::{Error, Result};
use crate::options::Options;
use crate::record::Record;
use clap::Parser;
use offshoot_service::{Product, ServeOptions};

const EXAMPLES: &str = "Examples:
  offshoot serve
  offshoot serve --data /var/lib/offshoot --listen 0.0.0.0:7410 --tls-cert cert.pem --tls-key key.pem
  offshoot serve --orchestrator tls://fleet:7400 --orchestrator-token-file token --root-address 10.0.0.5";

/// Keep a durable queue of runs, with an HTTP API and a page. Stopping it stops no run
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    options: Box<ServeOptions>,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let product = product(treatments);
    (product.check_options)(&[format!("--listen={}", args.options.root_address)]).map_err(Error::invalid)?;
    offshoot_service::serve(*args.options, product, |url| _ = crate::print(format!("{url}\n"))).map_err(Error::invalid)
}

pub fn product(treatments: Treatments<'_>) -> Product {
    Product {
        registry: treatments.detached(),
        check_options: |words| {
            let first_line = |error| Error::from(error).outcome().message.lines().next().unwrap_or_default().into();
            Options::try_parse_from(words).map(drop).map_err(first_line)
        },
        recorded_program: |record, registry| {
            let program = Record::decode(record).and_then(|record| record.sources.compile(registry));
            program.map_err(|error| error.outcome().message)
        },
    }
}
