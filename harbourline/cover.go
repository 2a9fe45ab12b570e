package harbourline

import "harbourline.example/calltree/contract"

const (
	policies   contract.Records[Policy] = "policy/"
	capacities contract.Balances        = "capacity/"
	premiums   contract.Balances        = "premiums/"

	coverBind       contract.Remote[application, bound]   = "insurance/cover.bind"
	coverUnderwrite contract.Remote[Policy, underwriting] = "insurance/cover.underwrite"
)

// Policy is the record insurance/cover/policy/ROOT/SUBMITTER/ID.
type Policy struct {
	Cargo   string `json:"cargo"`
	Insurer string `json:"insurer"`
	Value   int64  `json:"value"`
}

func (v version) cover() contract.Program {
	methods := map[string]contract.Handler{
		"underwrite": contract.Func(v.underwrite, anyRegion(Pool)),
		"bind":       contract.Func(v.bind, anyRegion(Title)),
	}
	if v > 1 {
		methods["bind"] = contract.Func(v.consider, anyRegion(Title))
	}
	return contract.Native{Methods: methods}
}

type underwriting struct {
	Premium int64 `json:"premium"`
}

func (v version) underwrite(ctx contract.Context, policy Policy) (underwriting, error) {
	return insure(ctx, v.deal(ctx, Cash), policy), nil
}

func insure(ctx contract.Context, deal string, policy Policy) underwriting {
	premium := up(ctx, policy.Value, premiumBps, basisPoints)
	capacities.Debit(ctx, policy.Insurer, policy.Value)
	premiums.Credit(ctx, policy.Insurer, premium)
	policies.Insert(ctx, deal, policy)
	return underwriting{premium}
}

type binding struct {
	Policy
	Payer string `json:"payer"`
}

func (v version) bind(ctx contract.Context, b binding) (underwriting, error) {
	insured := insure(ctx, v.deal(ctx, Title), b.Policy)
	charging := routed(bankCharge, callerLedger(ctx), Route{})
	return contract.ForwardWith[underwriting](ctx, charging, charge{Payer: b.Payer, Amount: insured.Premium}, insured)
}

// application is a binding for a sale whose price may not have been paid yet.
type application struct {
	binding
	Unpaid bool `json:"unpaid,omitempty"`
}

type bound struct {
	underwriting
	// Later means that nothing has been done, and that the registry must apply again once the price is paid.
	Later bool `json:"later,omitempty"`
}

// consider tries no unpaid sale against a capacity that it might exceed, since the rejection would measure that. See paysFirst.
func (v version) consider(ctx contract.Context, a application) (bound, error) {
	if a.Unpaid {
		if capacity, found := peek(ctx, capacities, a.Insurer); found && capacity < largeAmount {
			return bound{Later: true}, nil
		}
	}
	insured, err := v.bind(ctx, a.binding)
	return bound{underwriting: insured}, err
}
