//! Serves the locators that a command is given as its `mounted` files.

use crate::store::Store;
use bytes::Bytes;
use offshoot_graph::objects::{BodyParser, BodyPart, Check, CheckSought, ObjectRange, ObjectRead, Objects, ReadError};
use offshoot_s3::{Comparison, Task};
use offshoot_state::error::Error;
use offshoot_state::locators::{Locator, Parser, Run, misplaced};
use offshoot_state::reads::identities::changed;
use offshoot_state::remote::reach;
use offshoot_treatment::Fault;
use std::sync::Arc;

impl Objects for Store {
    fn parser(&self) -> BodyParser {
        let mut parser = Parser::default();
        let part = |run| match run {
            Run::Bytes(bytes) => Ok(BodyPart::Bytes(bytes)),
            Run::At(Locator::Object { url, etag, range }) => Ok(BodyPart::Object(ObjectRange { url, etag, range })),
            Run::At(_) => misplaced(),
        };
        Box::new(move |data| parser.next(data).and_then(|run| run.map(part).transpose()).map_err(message))
    }

    fn read(self: Arc<Self>, range: ObjectRange) -> ObjectRead {
        read(range.url.clone(), reach::read(self, range))
    }

    fn read_to_check(self: Arc<Self>, range: ObjectRange) -> ObjectRead {
        read(range.url.clone(), reach::read_to_compare(self, range))
    }

    fn check(self: Arc<Self>, range: ObjectRange) -> CheckSought {
        Box::pin(async move {
            let checksum = async { Task::spawn(reach::checksum(self, range))?.await }.await;
            let checksum = checksum.map_err(read_error)?;
            Ok(checksum.map(|checksum| Box::new(Comparing(checksum.compare())) as Box<dyn Check>))
        })
    }
}

fn read(url: String, work: impl Future<Output = Result<Option<Bytes>, Fault>> + Send + 'static) -> ObjectRead {
    Box::pin(async move {
        match async { Task::spawn(work)?.await }.await {
            Ok(Some(data)) => Ok(data),
            Ok(None) => changed(url).map_err(|fault| ReadError::Changed(message(fault))),
            Err(fault) => Err(read_error(fault)),
        }
    })
}

struct Comparing(Comparison);

impl Check for Comparing {
    fn add(&mut self, data: &[u8]) {
        self.0.add(data);
    }

    fn finish(self: Box<Self>) -> Result<(), String> {
        self.0.finish()
    }
}

fn read_error(fault: Fault) -> ReadError {
    if let Fault::Outage(why) = fault { ReadError::Outage(why) } else { ReadError::Failed(message(fault)) }
}

fn message(fault: Fault) -> String {
    Error::from(fault).to_string()
}
