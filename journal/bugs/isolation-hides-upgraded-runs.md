# isolation-hides-upgraded-runs

Status: fixed

- **Found by** a model.
- **How it showed.** A service of the first 0.1.0 is upgraded and given --isolate, as the shipped unit does. Its runs have no
  team, so the token that submitted them gets 404, and can't download or cancel them.
- **Cause.** The first 0.1.0 noted no team.
- **Fix.** If all tokens that may submit are of one team at this release's first start, that team gets such runs. With several,
  nothing tells whose they are, so only read tokens see them.
- **Test.** `checks/cases/isolation-hides-upgraded-runs`.
- **Cost.** None.
