// Command careless is a program whose contract defers work past a Forward, and writes values that JSON cannot carry.
package main

import (
	"encoding/json"
	"time"

	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
)

type none = struct{}

// loan is a record, and request says how to fill it in.
type (
	loan struct {
		Due   time.Time      `json:"due"`
		Note  string         `json:"note"`
		Marks map[string]int `json:"marks"`
		Rate  json.Number    `json:"rate"`
		Paid  stamp          `json:"paid"`
	}
	stamp   struct{ time.Time }
	payment struct {
		time.Time
		Sum int
	}
	request struct {
		Key     string   `json:"key"`
		Years   int      `json:"years,omitempty"`
		Offset  int      `json:"offset,omitempty"`
		Note    string   `json:"note,omitempty"`
		Holders []string `json:"holders,omitempty"`
		Rate    string   `json:"rate,omitempty"`
		Paid    int      `json:"paid,omitempty"`
		PaidIn  int      `json:"paid_in,omitempty"`
		Depth   int      `json:"depth,omitempty"`
	}
)

const (
	loans    contract.Records[loan]      = "loan/"
	payments contract.Records[payment]   = "payment/"
	parcels  contract.Records[any]       = "parcel/"
	pay      contract.Remote[none, none] = "bank/desk.pay"
)

// lend cuts its texts by bytes, and so perhaps in the middle of a character.
func lend(ctx contract.Context, r request) {
	record := loan{Note: r.Note[:min(len(r.Note), 4)], Marks: map[string]int{}, Rate: json.Number(r.Rate)}
	record.Due = ctx.Time().AddDate(r.Years, 0, 0).In(time.FixedZone("", r.Offset))
	record.Paid = stamp{ctx.Time().In(time.FixedZone("", r.PaidIn))}
	if r.Paid != 0 {
		payments.Put(ctx, r.Key, payment{ctx.Time(), r.Paid})
	}
	for _, holder := range r.Holders {
		record.Marks[holder[:1]]++
	}
	loans.Put(ctx, r.Key, record)
}

// wrap puts a record again, within so many more lists.
func wrap(ctx contract.Context, r request) {
	record, _ := parcels.GetForUpdate(ctx, r.Key)
	for range r.Depth {
		record = []any{record}
	}
	parcels.Put(ctx, r.Key, record)
}

// sink forwards from beneath so many frames.
func sink(ctx contract.Context, r request) {
	r.Depth--
	if r.Depth < 0 {
		_, _ = pay.Forward(ctx, none{})
	} else {
		sink(ctx, r)
	}
}

func method(run func(contract.Context, request)) contract.Handler {
	return contract.Func(func(ctx contract.Context, r request) (none, error) {
		run(ctx, r)
		return none{}, nil
	}, contract.AnyMember)
}

// forwarding returns a method that defers something, and ends with a Forward.
func forwarding(deferred func(contract.Context, request)) contract.Handler {
	return contract.Func(func(ctx contract.Context, r request) (none, error) {
		defer deferred(ctx, r)
		return pay.Forward(ctx, none{})
	}, contract.AnyMember)
}

var methods = map[string]contract.Handler{
	"pay":  contract.Func(func(contract.Context, none) (none, error) { return none{}, nil }, contract.CalledBy("shop/desk")),
	"lend": method(lend),
	"wrap": method(wrap),
	"sink": method(sink),
	"look": method(func(ctx contract.Context, r request) { loans.Get(ctx, r.Key) }),

	"put_after_call":       method(func(ctx contract.Context, r request) { defer lend(ctx, r); pay.Call(ctx, none{}) }),
	"idle_after_forward":   forwarding(func(contract.Context, request) {}),
	"put_after_forward":    forwarding(lend),
	"emit_after_forward":   forwarding(func(ctx contract.Context, r request) { ctx.Emit("lent", r) }),
	"reject_after_forward": forwarding(func(ctx contract.Context, _ request) { ctx.RequireSigner("auditor") }),
	"panic_after_forward":  forwarding(func(contract.Context, request) { panic("the books do not balance") }),
	"forward_after_panic": method(func(ctx contract.Context, _ request) {
		defer func() { _, _ = pay.Forward(ctx, none{}) }()
		panic("the books do not balance")
	}),
}

func layout() (cli.Layout, error) {
	ledgers := []cli.Ledger{{Name: "bank", Contracts: []string{"desk"}}, {Name: "shop", Contracts: []string{"desk"}}}
	return cli.Layout{Members: []string{"bob", "auditor"}, Auditors: []string{"auditor"}, Ledgers: ledgers}, nil
}

func main() {
	desk := contract.Definition{Name: "desk", Version: 1, Program: contract.Native{Methods: methods}}
	cli.Main(cli.App{Name: "careless", Devnet: layout, Contracts: []contract.Definition{desk}})
}
