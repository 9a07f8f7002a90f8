# database-falls-back-to-plain-text

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A database on another machine "must have TLS" unless `sslmode=disable` is given. With `prefer` or
  `allow` it needn't.
- **Cause.** `sslmode=prefer` and `allow` were passed to the library for any host.
- **Fix.** For another machine they mean `require`.
- **Test.** `only_this_machine_is_reached_without_tls_unless_the_url_says_so`, in `crates/service`.
- **Cost.** Such a URL needs `sslmode=disable` if its server has no TLS.
