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

func premiumOn(ctx contract.Context, value int64) int64 {
	return up(ctx, value, premiumBps, basisPoints)
}

func insure(ctx contract.Context, deal string, policy Policy) underwriting {
	premium := premiumOn(ctx, policy.Value)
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
	charging, premium := routed(bankCharge, callerLedger(ctx), Route{}), charge{Payer: b.Payer, Amount: insured.Premium}
	return contract.ForwardWith[underwriting](ctx, charging, chargeBeside{charge: premium}, insured)
}

// application is a binding for a sale whose price may not have been paid yet.
type application struct {
	binding
	Unpaid *exchange `json:"unpaid,omitempty"`
}

type bound struct {
	underwriting
	// Later means that nothing has been done, and that the registry must apply again once the price is paid.
	Later bool `json:"later,omitempty"`
}

// consider tries an unpaid sale against the capacity only once the bank has taken the premium, and has seen that the buyer has
// the price. Until then nothing that it does depends on the capacity, since the tree would show that. See paysFirst.
func (v version) consider(ctx contract.Context, a application) (bound, error) {
	if a.Unpaid == nil {
		insured, err := v.bind(ctx, a.binding)
		return bound{underwriting: insured}, err
	}
	premium := charge{Payer: a.Payer, Amount: premiumOn(ctx, a.Value)}
	if routed(bankCharge, callerLedger(ctx), Route{}).Call(ctx, chargeBeside{premium, a.Unpaid}).Short {
		return bound{Later: true}, nil
	}
	return bound{underwriting: insure(ctx, v.deal(ctx, Title), a.Policy)}, nil
}
