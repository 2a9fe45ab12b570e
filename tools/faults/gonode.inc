# A devnet of one ledger, bank, whose Go contract desk is built from the checkout. The first argument is not used.
source "$(dirname "${BASH_SOURCE[0]}")/devnet.inc"
root=$PWD
cd "$work" || exit 2

# node [FLAGS...] reads a Go file that declares `methods`, builds it, and starts its devnet.
node() {
  cat >desk.go
  cat >main.go <<'END'
package main

import (
	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
)

func main() {
	desk := contract.Definition{Name: "desk", Version: 1, Program: contract.Native{Methods: methods}}
	cli.Main(cli.App{Name: "node", Contracts: []contract.Definition{desk}, Devnet: func() (cli.Layout, error) {
		return cli.Layout{Members: []string{"x"}, Ledgers: []cli.Ledger{{Name: "bank", Contracts: []string{"desk"}}}}, nil
	}})
}
END
  sed 's|^module .*|module example.test/node|' "$root/go.mod" >go.mod
  cp "$root/go.sum" .
  must go mod edit -require harbourline.example/calltree@v0.0.0 -replace harbourline.example/calltree="$root"
  must go build -o "$calltree" .
  up --seats 4 --scheme ed25519 "$@"
}

# commits METHOD [ARGS] fails if the call is rejected, and leaves its output in out.
commits() {
  "$calltree" call "bank/desk.$1" "${@:2}" --as x --json >out 2>&1
  case $? in 0) return 0 ;; 3) return 1 ;; *) give_up "$(tail -n 2 out)" ;; esac
}

fault() {
  echo "FAULT: $*"
  exit 1
}
