# resume-other-store-splits-outputs

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A resume with another AWS_ENDPOINT_URL, whose store has a bucket of the same name, succeeds with half of
  the outputs in each store.
- **Cause:** The journal knew objects only by bucket and key.
- **Fix:** It notes each endpoint through which an output has appeared. At any other, a missing output refuses the run.
- **Test:** checks/cases/resume-other-store-splits-outputs.
- **Cost:** Not measured.
