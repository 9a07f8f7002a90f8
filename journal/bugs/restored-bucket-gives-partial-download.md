# restored-bucket-gives-partial-download

Status: fixed

- **Found by:** a model.
- **How it showed:** The bucket is restored from a backup that is older than a run's success. `submit --download` then exits
  with 0 and only some of the outputs. With local state, the same restore gives 409.
- **Cause:** Only a local state was compared with the row's success.
- **Fix:** `stdout` and `outputs` give 409 unless the bucket has the success too. The service makes sure that it does before
  it ends the row.
- **Test:** `checks/cases/restored-bucket-gives-partial-download`.
- **Cost:** One more read of the bucket for each success, and for each such request.
