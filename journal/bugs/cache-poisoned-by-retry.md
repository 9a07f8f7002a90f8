# cache-poisoned-by-retry

Status: fixed

Found by a model, testing commands. With no fault but a retry of the command before them, cached items filed the failed attempt's results under the good attempt's keys.
It is [cache-mixes-attempts](cache-mixes-attempts.md) with another trigger, and has its fix, test and cost.
