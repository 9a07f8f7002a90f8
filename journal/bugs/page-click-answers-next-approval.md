# page-click-answers-next-approval

Status: fixed

- **Found by:** a model.
- **How it showed:** A second click on Approve, about a second after the one for `staging`, approved and deployed `production`.
- **Cause:** One click answered, and the next approval's button moved under the pointer.
- **Fix:** A dialog confirms the answer by name. Its default is not to answer.
- **Test:** `a click that lands on the next approval's button answers nothing by itself` (crates/service/web/tests/orders.js).
- **Cost:** One more click.
