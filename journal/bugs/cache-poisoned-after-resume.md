# cache-poisoned-after-resume

Status: fixed

Found by a model, testing commands. After `resume`, a result from the old input was filed under the new input's key.
It is [cache-mixes-attempts](cache-mixes-attempts.md) with another trigger, and has its fix, test and cost.
