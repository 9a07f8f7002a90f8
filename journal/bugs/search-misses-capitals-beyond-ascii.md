# search-misses-capitals-beyond-ascii

Status: fixed

- **Found by:** a model, reading the query. No release had it.
- **How it showed:** On a PostgreSQL with a UTF-8 locale, a search for `Étage` or `Ошибка` missed the runs that only the index finds.
- **Cause:** `lower` follows the collation of its argument. That is `C` for a run's text, and was the database's for the pattern.
  The tests' server had no locale, so the two agreed there.
- **Fix:** The pattern has the collation `C` too.
- **Test:** `the_pages_of_any_search_hold_just_the_runs_that_match`, whose server now has a locale.
