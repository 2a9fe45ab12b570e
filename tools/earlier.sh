#!/usr/bin/env bash
# Builds an earlier release from the git history, in a folder, and prints the path of its binary.
#
#   tools/earlier.sh FOLDER [COMMIT]
#
# The default is the release before this one.
set -euo pipefail
commit=${2:-356aa418}
folder=$(realpath "$1")/$commit
mkdir -p "$folder"
git -C "$(dirname "$0")/.." archive "$commit" | tar -x -C "$folder"
go build -C "$folder" -o calltree ./cmd/calltree
echo "$folder/calltree"
