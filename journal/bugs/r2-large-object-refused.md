# r2-large-object-refused

Status: open
Class: C
Group: 16
Summary: A store wants all parts but the last to have one size, as R2 does. An object of 28.5 GB has over 5,000 parts, of which the later ones grow, so it is refused after all of it was sent.

- **Found by** a model.
- **How it showed.** A store wants all parts but the last to have one size, as R2 does. An object of 28.5 GB has over 5,000
  parts, of which the later ones grow, so it is refused after all of it was sent.
- **Likely cause.** crates/sinks/src/remote/part.rs:24.
- **Elsewhere.** none seen.
- **Tried.** Nothing was built. A sink is told no length for a stream of bytes, so the compiler would have to pass the source's on.
- **A fix to try.** choose the size of parts from the source's length where that is known, as here, and let an option give it
  otherwise. With neither, no fix is possible.
- **Test.** `checks/open-bugs/tests/r2-large-object-refused`, which is expected to fail.
