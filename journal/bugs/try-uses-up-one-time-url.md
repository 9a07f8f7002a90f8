# try-uses-up-one-time-url

Status: fixed

Found by a model, testing connectors.

**How it showed.** Inside a `try`, a link that is good for one request was used up by the look for it, and the read
failed with 410.

**Cause.** The look dropped its answer, and the read made a request of its own.

**Fix.** An engine keeps the last 64 answers to its looks, and a read of that URL starts from one. A read on another
engine than its look still asks again.

**Test.** `a_try_does_not_use_up_a_url_that_is_good_for_one_request`, in `crates/cli/tests/runs/transfers/urls.rs`.

**Cost.** Up to 64 open connections whose read never comes.
