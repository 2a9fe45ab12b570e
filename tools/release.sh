#!/usr/bin/env bash
# Packs a release for this system, and prints the archive's path. `make release` runs it, and puts the npm package there first.
#
#   tools/release.sh FOLDER
set -euo pipefail
folder=$(realpath "$1")
cd "$(dirname "$0")/.."
version=$(sed -n 's/^const release = "\(.*\)"/\1/p' cli/version.go)
name=calltree-$version-$(go env GOOS)-$(go env GOARCH)
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
top=$scratch/$name

# Without this, blst needs instructions that older x86 processors lack.
CGO_CFLAGS='-O2 -D__BLST_PORTABLE__' go build -trimpath -ldflags=-s -o "$top/" ./cmd/calltree
git archive HEAD LICENSE README.md CHANGELOG.md docs deploy examples ':!*_test.*' | tar -x -C "$top"
cp "$folder/harbourline-calltree-$version.tgz" "$top"
go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/calltree | sort -u |
  while read -r module dir; do
    echo "==== $module"
    find "$dir" -maxdepth 1 -type f \( -iname 'licen*' -o -iname 'notice*' -o -iname 'copying*' \) -exec cat {} +
  done >"$top/THIRD-PARTY-LICENSES"

# A link to what only the source has, such as the journal, becomes its text and that path.
(cd "$top" && find . -name '*.md' -print0 | xargs -0 perl -MFile::Basename -0pi -e '
  s{\[([^][]+)\]\(([^):#]+)(#[^)]*)?\)}{
    my ($link, $text, $path) = ($&, $1, dirname($ARGV) . "/$2");
    1 while $path =~ s{^\./|[\w-]+/\.\./}{};
    -e $path ? $link : "$text (`$path` in the source)"
  }ge')

tar -czf "$folder/$name.tar.gz" -C "$scratch" "$name"
(cd "$folder" && shasum -a 256 "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$folder/$name.tar.gz"
