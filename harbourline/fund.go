package harbourline

import (
	"strings"

	"harbourline.example/calltree/contract"
)

const (
	loans contract.Records[Loan] = "loan/"
	funds contract.Balances      = "funds/"
	lines contract.Balances      = "line/"

	fundDraw contract.Remote[drawing, underwriting] = "pool/fund.draw"
	fundOwed contract.Remote[CargoRef, debt]        = "pool/fund.owed"
)

// Loan is the record pool/fund/loan/CARGO. A cargo has one exactly when it has a lien.
type Loan struct {
	Pool     string `json:"pool"`
	Borrower string `json:"borrower"`
	Amount   int64  `json:"amount"`
}

func fund() contract.Program {
	return contract.Native{
		Methods: map[string]contract.Handler{
			"repay":     contract.Func(repay, contract.AnyMember),
			"statement": contract.Func(statement, contract.AnyMember),
			"draw":      contract.Func(draw, ownRegion(Title)),
			"owed":      contract.Func(owed, ownRegion(Title)),
		},
		Readable: func(member, key string) bool {
			return strings.HasPrefix(key, string(loans)) || strings.HasPrefix(key, string(funds)) ||
				ownLine(member, key)
		},
		// A statement of a pool's funds would show everyone's past loans too.
		Statements: ownLine,
	}
}

func ownLine(member, key string) bool { return key == string(lines)+member }

// Repayment is the arguments of pool/fund.repay.
type Repayment struct {
	Cargo    string `json:"cargo"`
	Currency string `json:"currency"`
	Route
}

// Repaid is the result of pool/fund.repay.
type Repaid struct {
	Version int64 `json:"version"`
	Due     int64 `json:"due"`
	Cost    int64 `json:"cost"`
	Tick    int64 `json:"tick"`
}

func repay(ctx contract.Context, r Repayment) (Repaid, error) {
	r.check(ctx)
	loan := existing(ctx, loans.GetForUpdate, "loan against", r.Cargo)
	institution := institutionOf(loan.Borrower)
	ctx.RequireSigner(institution)
	due := sum(ctx, loan.Amount, up(ctx, loan.Amount, interestBps, basisPoints))
	funds.Credit(ctx, loan.Pool, due)
	lines.Credit(ctx, institution, loan.Amount)
	loans.Delete(ctx, r.Cargo)
	return contract.ForwardWith[Repaid](ctx, routed(registryRelease, ctx.Ledger(), Route{}), release{
		payment: payment{Payer: loan.Borrower, Currency: r.Currency, Route: r.Route},
		Cargo:   r.Cargo,
		Due:     due,
	}, dues{due})
}

type dues struct {
	Due int64 `json:"due"`
}

// PoolRef is the arguments of pool/fund.statement.
type PoolRef struct {
	Pool string `json:"pool"`
}

// Statement is the result of pool/fund.statement.
type Statement struct {
	Funds int64 `json:"funds"`
}

func statement(ctx contract.Context, ref PoolRef) (Statement, error) {
	return Statement{existing(ctx, funds.Get, "pool", ref.Pool)}, nil
}

type drawing struct {
	Loan  Loan   `json:"loan"`
	Cover Policy `json:"cover"`
	Route
}

func draw(ctx contract.Context, d drawing) (underwriting, error) {
	if _, lent := loans.GetForUpdate(ctx, d.Cover.Cargo); lent {
		rejectEncumbered(ctx, d.Cover.Cargo)
	}
	funds.Debit(ctx, d.Loan.Pool, d.Loan.Amount)
	lines.Debit(ctx, institutionOf(d.Loan.Borrower), d.Loan.Amount)
	loans.Put(ctx, d.Cover.Cargo, d.Loan)
	return routed(coverUnderwrite, ctx.Ledger(), d.Route).Forward(ctx, d.Cover)
}

type debt struct {
	Loan int64 `json:"loan"`
}

func owed(ctx contract.Context, ref CargoRef) (debt, error) {
	loan, _ := loans.Get(ctx, ref.Cargo)
	return debt{loan.Amount}, nil
}
