package tokens

import (
	"regexp"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/port/evm/chain"
)

// Link is the arguments of link, which opens an account or changes it. The member signs the call, and the address has named the
// member on the chain, so each has agreed to the other.
type Link struct {
	// Account is a member's name, which may be followed by a colon and a number of the member's choosing.
	Account string `json:"account"`
	Address string `json:"address"`
	// Callers are the contracts, each ledger/contract, that may spend from the account in a deal that its member has signed.
	Callers []string `json:"callers,omitempty"`
}

type account struct {
	Address chain.Address `json:"address"`
	Callers []string      `json:"callers,omitempty"`
}

const accounts contract.Records[account] = "account/"

const mostCallers = 16

var (
	accountName  = regexp.MustCompile(`^[\w-]+(:[\w-]{1,64})?$`)
	contractName = regexp.MustCompile(`^[\w-]{1,64}/[\w-]{1,64}$`)
)

func link(ctx contract.Context, l Link) (nothing, error) {
	if !accountName.MatchString(l.Account) {
		ctx.Reject(contract.Invalid, "%.80q is not an account, which is MEMBER or MEMBER:NUMBER", l.Account)
	}
	ctx.RequireSigner(memberOf(l.Account))
	address, err := chain.ParseAddress(l.Address)
	if err != nil {
		ctx.Reject(contract.Invalid, "%v", err)
	}
	if len(l.Callers) > mostCallers || slices.ContainsFunc(l.Callers, func(c string) bool { return !contractName.MatchString(c) }) {
		ctx.Reject(contract.Invalid, "an account has at most %d callers, each written ledger/contract", mostCallers)
	}
	// A caller can be dropped while the chain is out of reach.
	if before, found := accounts.GetForUpdate(ctx, l.Account); !found || before.Address != address {
		ctx.Ask(Terms{Act: ActLink, Member: MemberHash(memberOf(l.Account)), Payer: address}.Encode())
	}
	accounts.Put(ctx, l.Account, account{address, l.Callers})
	return nothing{}, nil
}

func find(ctx contract.Context, name string) account {
	found, exists := accounts.Get(ctx, name)
	if !exists {
		ctx.Reject(contract.NotFound, "the account %.80q has not been linked to an address", name)
	}
	return found
}

// authorize returns an account if this call may spend from it.
func authorize(ctx contract.Context, name string) account {
	ctx.RequireSigner(memberOf(name))
	found := find(ctx, name)
	if caller := ctx.Caller(); caller != "" && !slices.Contains(found.Callers, caller) {
		ctx.Reject(contract.Unauthorized, "%s is not among the callers with which %s is linked", caller, name)
	}
	return found
}

func memberOf(account string) string {
	member, _, _ := strings.Cut(account, ":")
	return member
}

func ownsKey(member, key string) bool {
	kind, rest, _ := strings.Cut(key, "/")
	account, _, _ := strings.Cut(rest, "/")
	return kind+"/" != string(Supply) && memberOf(account) == member
}
