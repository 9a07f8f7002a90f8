#!/usr/bin/env bash
# Checks the page's types, lints and layout, and runs its unit tests. It also installs what the browser test needs.
set -euo pipefail
cd "$(dirname "$0")"

npm ci --ignore-scripts --no-audit --no-fund --silent
PATH=$PWD/node_modules/.bin:$PATH
tsc --checkJs --noEmit --strict
eslint --max-warnings 0 .
prettier --check --log-level warn '**/*.{js,css,html}'
node --test tests/*.test.js
