#!/usr/bin/env bash
# Dry runs that came by way of a ledger of format 4 could measure a hidden balance. None may go there. It needs the binary of 397c831.
FLAGS=--dry-run exec "$(dirname "$0")/old-peer-lets-arrival-decide.sh" "$@"
