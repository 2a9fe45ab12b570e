#!/usr/bin/env bash
# Builds the release before this one from the git history, in a folder, and prints the path of its binary.
set -euo pipefail
folder=$(realpath "$1")/e06120f6
mkdir -p "$folder"
git -C "$(dirname "$0")/.." archive e06120f6 | tar -x -C "$folder"
go build -C "$folder" -o calltree ./cmd/calltree
echo "$folder/calltree"
