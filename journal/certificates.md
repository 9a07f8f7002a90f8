# One verifier for every client

Six clients set up TLS for themselves. Each read its authorities once, and each refused the usual self-signed certificate.
Two cases showed this at the service (`renewed-certificate-unread`, `self-signed-service-refused`), and the code showed the rest.

| Option | Verdict |
|---|---|
| Advise `CA:FALSE`, and a restart | It leaves sound set-ups failing. The advice stays for registries, whose library takes no verifier. |
| Trust any listed certificate outright | It would take an expired one, or one for another name. |
| Forgive only `CaUsedAsEndEntity`, for a listed one, and then check the name | Chosen. It rests on webpki checking dates first, which a test holds it to. |
| Watch the files, or compare their times | Renewals swap links and keep times. Reading two small files each second needs no such guess. |
| Read the authorities for each handshake | URLs are read without a pool, so each would parse the system's whole list. |
| Read them again before a refusal, and after a minute | Chosen. |

These were weighed by reading, and none was timed.
