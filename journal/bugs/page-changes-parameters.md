# page-changes-parameters

Status: fixed

- **Found by** a model, in Chromium.
- **How it showed.** New run took a cleared parameter for its default, and kept the quotes of one that was typed like its hint.
- **Cause.** An empty field meant the default, and defaults were spelt as in a program.
- **Fix.** Defaults are spelt as arguments, and stand in their fields. A box beside each field chooses the default.
- **Test.** "a new run takes each field as it stands" (crates/service/web/tests/orders.js).
- **Cost.** The API's `defaults` are spelt otherwise.
