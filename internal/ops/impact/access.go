package impact

import (
	"slices"
	"strings"
	"sync"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

// A rule that allows one of these, which name nobody, is taken to allow all.
const (
	anyMember   = "any member"
	anyContract = "any/contract "
)

// parties are those on whom the methods' rules are tried.
type parties struct{ members, contracts []string }

// partiesTo finds everyone whom a Starlark rule names. A Go rule is a function, so all who are known are tried on it.
func (k *check) partiesTo(methods []string) (p parties) {
	p.members = k.members()
	for _, method := range methods {
		for _, name := range slices.Concat(schemaOf(k.old.Method(method)).Named, schemaOf(k.next.Method(method)).Named) {
			if strings.Contains(name, "/") {
				p.contracts = append(p.contracts, name)
			} else {
				p.members = append(p.members, name)
			}
		}
	}
	if k.old.source == "" || k.next.source == "" {
		p.contracts = append(p.contracts, k.allContracts()...)
		k.add(Unchecked, Access, "Go rules that ask for more than one signer, or for an id or a time")
	}
	return parties{sortedSet(p.members), sortedSet(p.contracts)}
}

func (k *check) members() (names []string) {
	for _, member := range k.charter.Members {
		names = append(names, member.Name)
	}
	return names
}

func (k *check) allContracts() (addresses []string) {
	ledgers := []string{k.charter.Ledger}
	for _, peer := range k.charter.Peers {
		if !peer.Expelled {
			ledgers = append(ledgers, peer.Ledger)
		}
	}
	var unknown failures
	for i, asked := range each(ledgers, func(ledger string) (*wire.Inspection, error) { return k.Charter(k.ctx, ledger) }) {
		contracts := asked.value.GetContracts()
		if asked.err != nil {
			contracts = k.Founding(ledgers[i])
			unknown.add(ledgers[i], asked.err)
		}
		for _, c := range contracts {
			addresses = append(addresses, ledgers[i]+"/"+c.Name)
		}
	}
	for _, f := range unknown {
		k.add(Unchecked, Callers, "any contracts that came to %s after the genesis: %s", abridge(f.names), f.reason)
	}
	return addresses
}

// compareAccess returns the contracts that may call a method now, and those of them that no longer could.
func (k *check) compareAccess(method string, all parties) (callers, barred []string) {
	old, next := k.old.Method(method), k.next.Method(method)
	before, after := all.allowedBy(k.charter.Ledger, old), all.allowedBy(k.charter.Ledger, next)
	lost, gained := before.without(after), after.without(before)
	switch {
	case next == nil || lost.String() == "":
	case slices.Contains(lost.members, anyMember) && len(after.members) > 0:
		k.add(Breaks, Access, "%s may no longer be called by %v but %s", method, lost, abridge(after.members))
	default:
		k.add(Breaks, Access, "%s may no longer be called by %v", method, lost)
	}
	switch {
	case gained.String() == "":
	case old == nil:
		k.add(Opens, Access, "%s is new, and may be called by %v", method, gained)
	default:
		k.add(Opens, Access, "%s may now be called by %v", method, gained)
	}
	return before.contracts, lost.contracts
}

func (p parties) allowedBy(ledger string, handler contract.Handler) parties {
	return parties{
		members: slices.DeleteFunc(slices.Concat(p.members, []string{anyMember}), func(member string) bool {
			return !probe{ledger: ledger, signers: []string{member}}.allowedBy(handler)
		}),
		contracts: slices.DeleteFunc(slices.Concat(p.contracts, []string{anyContract}), func(caller string) bool {
			return !probe{ledger: ledger, caller: caller, signers: p.members}.allowedBy(handler)
		}),
	}
}

func (p parties) without(other parties) parties {
	dropped := map[string]bool{}
	for _, name := range slices.Concat(other.members, other.contracts) {
		dropped[name] = true
	}
	drops := func(name string) bool { return dropped[name] }
	return parties{slices.DeleteFunc(slices.Clone(p.members), drops), slices.DeleteFunc(slices.Clone(p.contracts), drops)}
}

func (p parties) String() string {
	if slices.Contains(p.members, anyMember) {
		p.members = []string{anyMember}
	}
	if slices.Contains(p.contracts, anyContract) {
		p.contracts = []string{"any contract"}
	}
	return strings.Trim(abridge(p.contracts)+", "+abridge(p.members), ", ")
}

type result[T any] struct {
	value T
	err   error
}

// atOnce is how many questions a check has under way.
const atOnce = 16

// each asks about several names side by side, so that the waits for ledgers that are down do not add up.
func each[T any](names []string, ask func(string) (T, error)) []result[T] {
	results, places := make([]result[T], len(names)), make(chan struct{}, atOnce)
	var asking sync.WaitGroup
	for i, name := range names {
		places <- struct{}{}
		asking.Go(func() {
			results[i].value, results[i].err = ask(name)
			<-places
		})
	}
	asking.Wait()
	return results
}

// failures gathers names by the reason for which they could not be checked.
type failures []failure

type failure struct {
	reason string
	names  []string
}

func (all *failures) add(name string, err error) {
	i := slices.IndexFunc(*all, func(f failure) bool { return f.reason == err.Error() })
	if i < 0 {
		i, *all = len(*all), append(*all, failure{reason: err.Error()})
	}
	(*all)[i].names = append((*all)[i].names, name)
}
