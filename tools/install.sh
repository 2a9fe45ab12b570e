#!/usr/bin/env bash
# Checks both ways to install the last commit: `go install` from a module proxy, and the release archive.
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'chmod -R u+w "$scratch"; rm -r "$scratch"' EXIT

fail() { echo "install: $*" >&2 && exit 1; }

make sdk
archive=$(tools/release.sh dist)
tar -xzf "$archive" -C "$scratch" --one-top-level=release --strip-components 1
version=$("$scratch/release/calltree" --version | sed 's/.* //; s/+.*//')
stray=$(find "$scratch/release" -name '*_test.*' -o -name '*liar*')
[[ -z $stray ]] || fail "the archive has $stray"
grep -qx "## $version" "$scratch/release/CHANGELOG.md" || fail "the archive has no changelog for $version"
go test ./docs -count 1 -run 'TestPagesLink' -manual "$scratch/release"
(cd "$scratch" && release/calltree demo)

# The folder stands in for a proxy that has this module, and the modules that are here already stand in for the rest.
module=$(go list -m)
proxy=$scratch/proxy/$module/@v
mkdir -p "$proxy"
mapfile -t nested < <(git ls-files '*/go.mod' | sed 's|^|:!|; s|/go.mod$||')
git archive --prefix "$module@v$version/" -o "$proxy/v$version.zip" HEAD . "${nested[@]}"
git show HEAD:go.mod >"$proxy/v$version.mod"
echo "{\"Version\": \"v$version\"}" >"$proxy/v$version.info"
echo "v$version" >"$proxy/list"
GOPROXY="file://$scratch/proxy,file://$(go env GOMODCACHE)/cache/download" GONOSUMDB='*' GOMODCACHE=$scratch/modules GOBIN=$scratch/bin \
  go install -trimpath -pgo=off "$module/cmd/calltree@v$version"
[[ $("$scratch/bin/calltree" --version) == *" $version" ]] || fail "go install gave another version than $version"
