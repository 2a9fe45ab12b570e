package contracttest

import (
	"os"
	"path/filepath"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/wire"
)

// Deploy makes a Starlark file the next version of the contract that it is named after, as a ledger's governance would.
func (n *Network) Deploy(ledgerName, path string) {
	n.t.Helper()
	source, err := os.ReadFile(path)
	if err != nil {
		n.t.Fatalf("contracttest: %v", err)
	}
	n.DeploySource(ledgerName, strings.TrimSuffix(filepath.Base(path), ".star"), string(source))
}

// DeploySource is Deploy for source that is not in a file.
func (n *Network) DeploySource(ledgerName, contractName, source string) {
	n.t.Helper()
	if _, err := script.Compile(contractName, source); err != nil { // The ledger's answer would say less.
		n.t.Fatalf("contracttest: %v", err)
	}
	next := &wire.ContractVersion{Name: contractName, Version: 1}
	for _, active := range n.ledger(ledgerName).Inspect().Contracts {
		if active.Name == contractName {
			next.Version = active.Version + 1
		}
	}
	n.enact(ledgerName, &wire.Activation{Contract: next, Source: source})
}

func (n *Network) compile(name, source string) (contract.Program, error) {
	program, err := script.Compile(name, source)
	return watched{program, n, name}, err
}
