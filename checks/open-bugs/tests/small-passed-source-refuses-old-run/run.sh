#!/bin/bash
# `resume` refuses a run of 0.3.0 whose items pass an outer source on, even if that is too small to have had a snapshot.
SOURCE_SIZE=900K exec bash "$(dirname "$0")/../../../cases/resumed-items-get-snapshot-markers/run.sh"
