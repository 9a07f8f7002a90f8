//! Tells objects that a reader has taken away from those that are in another store. One store may have several endpoints.

use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::root::Root;
use offshoot_s3::Object;

/// Names the fact that outputs have appeared through this endpoint, or through any.
fn used(endpoint: Option<&str>) -> u64 {
    key_of(&("endpoint", endpoint))
}

/// Call it once an output has appeared in the object's store.
pub fn note(root: &Root, object: &Object) -> Result<()> {
    let facts = [Some(object.endpoint()), None].map(used);
    facts.into_iter().try_for_each(|fact| root.identities.lock().first_seen(&root.journal, fact, 0).map(drop))
}

/// For an output that has appeared, and isn't found. It passes over one that is no object.
pub fn check_missing(root: &Root, name: &str) -> Result<()> {
    let (Ok(object), known) = (Object::parse(name), root.identities.lock()) else { return Ok(()) };
    if known.is_known(used(None))? && !known.is_known(used(Some(object.endpoint())))? {
        return fail(format!(
            "the run has saved `{object}` through another endpoint, and it isn't at `{}`. Resume it with the \
             AWS_ENDPOINT_URL that it had",
            object.endpoint()
        ));
    }
    Ok(())
}
