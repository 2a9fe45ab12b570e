package contract_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
)

type (
	holderName struct{ Name string }
	// copiedLoan writes a copy of its struct, which has inherited holderName's method.
	copiedLoan struct {
		holderName
		Debt int
	}
	copiedStamp struct {
		time.Time
		Debt int
	}
	wrappedLoan copiedLoan
	privateLoan struct {
		holderName
		debt int
	}
	limitedLoan copiedLoan
	copiedBook  struct{ Loans map[string][]*copiedLoan }
	// spelledBook writes its loan's fields itself.
	spelledBook struct{ Loan copiedLoan }
	// measuredName works out its length when it is read.
	measuredName struct {
		holderName
		Length int
	}
)

func (h holderName) MarshalText() ([]byte, error) { return []byte(h.Name), nil }

func (l copiedLoan) MarshalJSON() ([]byte, error) {
	type plain copiedLoan
	return json.Marshal(plain(l))
}

func (s copiedStamp) MarshalJSON() ([]byte, error) {
	type plain copiedStamp
	return json.Marshal(plain(s))
}

func (b copiedBook) MarshalJSON() ([]byte, error) { return json.Marshal(b.Loans) }
func (b spelledBook) MarshalJSON() ([]byte, error) {
	return json.Marshal([]any{b.Loan.Name, b.Loan.Debt})
}
func (m measuredName) MarshalJSON() ([]byte, error) { return json.Marshal(m.Name) }

func (m *measuredName) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, &m.Name)
	m.Length = len(m.Name)
	return err
}

func (l wrappedLoan) MarshalJSON() ([]byte, error) {
	type plain wrappedLoan
	return json.Marshal(map[string]any{"version": 1, "data": plain(l)})
}

func (l privateLoan) MarshalJSON() ([]byte, error) {
	type plain privateLoan
	return json.Marshal(struct {
		plain
		Debt int
	}{plain(l), l.debt})
}

func (l limitedLoan) MarshalJSON() ([]byte, error) { return copiedLoan(l).MarshalJSON() }

func (l *limitedLoan) UnmarshalJSON(text []byte) error {
	l.Debt = 1000
	return json.Unmarshal(text, &l.Name)
}

func wantEmitted[T any](t *testing.T, value T, want bool) {
	t.Helper()
	emit := waysOut(value)["emit"]
	if before, now := failureOf(5, emit), failureOf(6, emit); before != "" || (now == "") != want {
		t.Errorf("%+v gets %q in format 5, and %q in format 6", value, before, now)
	}
}

func TestAWriterThatCopiesItsStructLosesNoField(t *testing.T) {
	bob := holderName{"bob"}
	wantEmitted(t, copiedLoan{bob, 500}, false)
	wantEmitted(t, []any{copiedStamp{time.Unix(1, 0).UTC(), 500}}, false)
	wantEmitted(t, copiedBook{map[string][]*copiedLoan{"a": {{bob, 0}, nil, {bob, 500}}}}, false)
	wantEmitted(t, wrappedLoan{bob, 500}, false)
	wantEmitted(t, privateLoan{bob, 500}, false)
	wantEmitted(t, limitedLoan{bob, 0}, false)
	wantEmitted(t, copiedLoan{bob, 0}, true)
	wantEmitted(t, spelledBook{copiedLoan{bob, 500}}, true)
	wantEmitted(t, measuredName{bob, 3}, true)
}

type sortingSet []string

func (s sortingSet) MarshalJSON() ([]byte, error) {
	slices.Sort(s)
	return json.Marshal([]string(s))
}

type rerunHost struct{ oneRecordHost }

func (*rerunHost) Replaying() bool     { return true }
func (*rerunHost) Emit(string, []byte) {}

func TestARerunCallsAValuesOwnWriterAsTheFirstRunDid(t *testing.T) {
	put, emitted := sortingSet{"bob", "ann"}, sortingSet{"bob", "ann"}
	contract.Func(func(ctx contract.Context, _ struct{}) (struct{}, error) {
		contract.Records[struct{ Payees sortingSet }]("").Put(ctx, "k", struct{ Payees sortingSet }{put})
		ctx.Emit("paid", emitted)
		return struct{}{}, nil
	}).Run(new(rerunHost), []byte("{}"))
	if !slices.IsSorted(put) || !slices.IsSorted(emitted) {
		t.Errorf("the rerun goes on with %v and %v", put, emitted)
	}
}

type Price struct {
	Currency string
	cents    int
}

func (p Price) MarshalText() ([]byte, error) { return fmt.Append(nil, p.Currency, p.cents), nil }

func TestAStructThatEmbedsTwoWritersLosesNothingThatEitherWrites(t *testing.T) {
	type (
		offer struct {
			Price
			holderName
		}
		named struct {
			Price      `json:"price"`
			holderName `json:"holder"`
		}
	)
	lossy := offer{Price{"EUR", 500}, holderName{"bob"}}
	wantEmitted(t, lossy, false)
	wantEmitted(t, []any{lossy}, false)
	wantEmitted(t, named(lossy), true)
	wantEmitted(t, struct{ Price }{lossy.Price}, true)
}
