package harbourline

import (
	"regexp"
	"strings"

	"harbourline.example/calltree/contract"
)

var (
	accountName = regexp.MustCompile(`^[\w-]{1,64}:[\w-]{1,64}$`)
	cargoName   = regexp.MustCompile(`^[\w-]{1,64}$`)
)

// institutionOf returns the member that signs for an account: inst02 for inst02:41.
func institutionOf(account string) string {
	institution, _, _ := strings.Cut(account, ":")
	return institution
}

func requireAccountName(ctx contract.Context, account string) {
	if !accountName.MatchString(account) {
		ctx.Reject(contract.Invalid, "an account is named INSTITUTION:NUMBER, not %.64q", account)
	}
}

// requirePayment checks what every payment has in common.
func requirePayment(ctx contract.Context, payer, payee, amountName string, amount int64) {
	requirePositive(ctx, amountName, amount)
	if payer == payee {
		ctx.Reject(contract.Invalid, "the account %.64q is on both sides", payer)
	}
	ctx.RequireSigner(institutionOf(payer))
}

// requireTrade checks what a sale and a financing have in common.
func requireTrade(ctx contract.Context, seller, buyer string, price int64) {
	requirePayment(ctx, buyer, seller, "price", price)
	ctx.RequireSigner(institutionOf(seller))
}
