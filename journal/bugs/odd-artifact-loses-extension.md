# odd-artifact-loses-extension

Status: fixed
Class: C
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** The page couldn't find or show `a::b.png`, which was saved with a hash after its extension.
- **Fix.** The hash goes before the extension, and the page's search takes a name and its saved form as the same. Files that 0.5.0 saved keep their names.
- **Test.** `a_name_that_is_changed_keeps_its_extension`. The search has none.
