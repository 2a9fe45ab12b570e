#!/usr/bin/env bash
# These parts of resume-skips-fork-before-cut.sh must pass: its mirror, and both readers once the fork has got past their height.
script=$(dirname "$0")/resume-skips-fork-before-cut.sh
ONLY=mirror "$script" "$@" && LONGER=1 "$script" "$@"
