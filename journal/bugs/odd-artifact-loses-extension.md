# odd-artifact-loses-extension

Status: open
Class: C
Group: 14
Summary: An artifact with `:` or the like in its name gets a hash after its extension, so the page can't find or show it.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
