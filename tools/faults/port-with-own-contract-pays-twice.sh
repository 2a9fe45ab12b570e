#!/usr/bin/env bash
# A cut loses a sale that was paid through a port with a contract of its own. The sale must not be paid again when it is sent again.
OWN=1 exec "$(dirname "$0")/ports-cut-pays-twice-outside.sh" "$@"
