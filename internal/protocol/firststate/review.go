package firststate

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Review returns the hash of a file that is about to be sealed into a genesis. Nothing can be put right afterwards, so
// it refuses whatever the author is unlikely to have meant. Only a contract that the ledger has, or will have, may own keys.
func Review(path string, genesis *wire.LedgerGenesis, members []*wire.Member, has func(contract string) bool) ([]byte, error) {
	return review(path, genesis, members, has, func(key string) bool {
		return strings.HasPrefix(key, ledger.AppliedPrefix) || ledger.CountsCuts(key)
	})
}

// ReviewSealed is Review for a genesis that exists. It passes what an earlier release can have founded a ledger on.
func ReviewSealed(path string, genesis *wire.LedgerGenesis, members []*wire.Member) ([]byte, error) {
	anyContract := func(string) bool { return true }
	return review(path, genesis, members, anyContract, func(key string) bool { return strings.HasPrefix(key, ledger.AppliedPrefix) })
}

func review(path string, genesis *wire.LedgerGenesis, members []*wire.Member, has, isExported func(string) bool) ([]byte, error) {
	empty, ports := true, portReview{genesis, members, map[string]bool{}}
	hash, err := read(context.Background(), path, genesis.Validators.Ledger, newKeySet(), func(key string, line *Line) error {
		empty = false
		owner, _, _ := strings.Cut(strings.TrimPrefix(key, request.TimerPrefix), "/")
		switch _, isRecord := ledger.RecordOf(line.Value); {
		case isExported(key) && !rule.PaidCallsWait.In(genesis.Format):
			return fmt.Errorf("%s shows that this is another ledger's export, which needs format %d: an earlier one could pay "+
				"again what lost blocks have paid, so name no format in the plan", line.Key, rule.PaidCallsWait)
		case strings.HasPrefix(key, ledger.UsedPrefix), strings.HasPrefix(key, ledger.AppliedPrefix):
		case strings.HasPrefix(key, ledger.PortPrefix):
			return ports.check(ledger.ImportedPort(key, line.Value))
		case !has(owner):
			return fmt.Errorf("%s belongs to contract %s, which the ledger lacks; "+
				"a plan lists one that is deployed later in later_contracts", line.Key, owner)
		case len(key) > limits.KeyBytes:
			return fmt.Errorf("no contract could reach %.80q, which with its contract's name is over %d bytes", key, limits.KeyBytes)
		case isRecord && resemblesBalance(line.Value):
			return fmt.Errorf(`the value of %s is %.80s, which is not a balance; write a balance as a plain integer, `+
				`or a record with "record" in place of "value"`, line.Key, line.Value)
		}
		return nil
	})
	if err == nil && empty {
		return nil, fmt.Errorf("%s is empty, as a failed export leaves it; a ledger with no keys needs no first state", path)
	}
	return hash, err
}

// portReview checks that a genesis fits the ports that its ledger is to take over.
type portReview struct {
	genesis *wire.LedgerGenesis
	members []*wire.Member
	seen    map[string]bool
}

func (r portReview) check(name string, settings *wire.Port) error {
	isContract := slices.ContainsFunc(r.genesis.Contracts, func(c *wire.ContractVersion) bool { return c.Name == name })
	switch {
	case settings == nil && !r.seen[name]:
		return fmt.Errorf("this order of port %s must come after the line with that port's settings", name)
	case !rule.Ports.In(r.genesis.Format):
		return fmt.Errorf("port %s needs a ledger of format %d", name, rule.Ports)
	case settings.GetChecksCertificates() && r.genesis.Validators.Scheme != wire.Scheme_SCHEME_BLS:
		return fmt.Errorf("the outside system behind port %s checks certificates, so the ledger's scheme must be bls", name)
	case len(settings.GetCallers()) > 0 && isContract:
		return fmt.Errorf("%s is a port with callers, so the ledger cannot have a contract of that name", name)
	}
	for _, witness := range settings.GetWitnesses() {
		if !slices.ContainsFunc(r.members, func(m *wire.Member) bool { return m.Name == witness }) {
			return fmt.Errorf("the witness %.80s of port %s is not a member; add it to the plan, or name another in this line",
				witness, name)
		}
	}
	r.seen[name] = true
	return nil
}

// amount matches a sum as spreadsheets and people write one, or a blank.
var amount = regexp.MustCompile(`^(?:[A-Z]{3}\pZ)?[-+−(\pZ\s\p{Sc}]*` +
	`(?:[.,]?\d[\d.,'’_\pZ]*(?:[eE][-+]?\d+)?[-)\pZ\s\p{Sc}]*(?:[A-Z]{3})?)?$`)

// noAmount matches what they write where a sum is missing.
var noAmount = regexp.MustCompile(`(?i)^\s*(?:#?n/?a|nan|null|none|-?inf(?:inity)?|#[a-z/0]+[!?]|[–—])\s*$`)

// resemblesBalance reports whether a record could be a balance that was written the wrong way.
func resemblesBalance(record jsontext.Value) bool {
	if record.Kind() == '"' {
		text, _ := jsontext.AppendUnquote(nil, record)
		return amount.Match(text) || noAmount.Match(text)
	}
	return record.Kind() == '0' || record.Kind() == 'n'
}
