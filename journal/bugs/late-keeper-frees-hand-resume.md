# late-keeper-frees-hand-resume

Status: fixed

- **Found by** CI, in the case of `retention-breaks-hand-resume`.
- **How it showed.** Retention removed the folder of a run that was being resumed by hand, in 2 of 19 tries.
- **Cause.** `keeper` said `by-hand`, and later had the service's earlier term again. A repeat of the first root's write
  probably landed late, but that write wasn't captured. Retention trusted `keeper` alone.
- **Fix.** It also looks at that term's heir, which is written only once.
- **Test.** checks/cases/late-keeper-frees-hand-resume, which makes the late write itself.
- **Cost.** One more read for each run that expires.
