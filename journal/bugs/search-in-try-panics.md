# search-in-try-panics

Status: fixed

A model found it, testing the core. It is [search-in-try-aborts](search-in-try-aborts.md).
