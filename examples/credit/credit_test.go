package credit

import (
	"testing"
	"time"

	"harbourline.example/calltree/contracttest"
)

type args = map[string]any

// start issues a credit of 500 from ibank to ebank, which holds a bill for its goods.
func start(t *testing.T) *contracttest.Network {
	n := contracttest.New(t, contracttest.Config{
		Members: []string{"ibank", "ebank", "other", "carrier", "treasury"},
		Ledgers: []contracttest.Ledger{{Name: "trade"}, {Name: "cash"}, {Name: "shipping"}},
	})
	n.Deploy("trade", "credits.star")
	n.Deploy("cash", "accounts.star")
	n.Deploy("shipping", "bills.star")
	n.Call("cash/accounts.deposit", args{"bank": "ibank", "amount": 1000}, "treasury").MustCommit(nil)
	n.Call("shipping/bills.issue", args{"bill": "b1", "holder": "ebank", "goods": "tea"}, "carrier").MustCommit(nil)
	n.Call("trade/credits.issue", terms("1", 500), "ibank").MustCommit(nil)
	return n
}

func terms(number string, amount int) args {
	return args{"number": number, "beneficiary": "ebank", "amount": amount, "goods": "tea", "days": 1}
}

func presentation(number string) args {
	return args{"issuer": "ibank", "number": number, "bill": "b1", "invoice": "40 chests"}
}

var first = args{"issuer": "ibank", "number": "1"}

func TestACreditIsCoveredAndABillIsPaidForOnce(t *testing.T) {
	n := start(t)
	n.Call("trade/credits.issue", terms("2", 501), "ibank").MustAbort("insufficient")
	n.Call("trade/credits.issue", terms("2", 100), "ibank").MustCommit(nil)
	n.Call("trade/credits.pay", first, "ebank").MustAbort("wrong_state")
	n.Call("trade/credits.present", presentation("1"), "other").MustAbort("not_found")
	n.Call("trade/credits.present", presentation("1"), "ebank").MustCommit(nil)
	n.Call("trade/credits.present", presentation("2"), "ebank").MustAbort("not_found")

	restore := n.Fail("shipping/bills.hand_over")
	n.Call("trade/credits.pay", first, "ebank").MustAbort("failed")
	restore()
	n.Call("trade/credits.pay", first, "ebank").MustCommit(nil)
	n.Call("trade/credits.pay", first, "ebank").MustAbort("wrong_state")
	if paid, cover := n.Balance("cash/accounts/ebank/free"), n.Balance("cash/accounts/ibank/cover"); paid != 500 || cover != 100 {
		t.Errorf("%d was paid, and %d is left as cover", paid, cover)
	}
}

func TestAnAmendmentNeedsBothBanksAndAnUnusedCreditLapses(t *testing.T) {
	n := start(t)
	amendment := args{"issuer": "ibank", "number": "1", "revision": 1, "amount": 300, "days": 1}
	n.Call("trade/credits.amend", amendment, "ibank").MustAbort("unauthorized")
	n.Call("trade/credits.amend", amendment, "ibank", "ebank").MustCommit(nil)
	n.Call("trade/credits.amend", amendment, "ibank", "ebank").MustAbort("outdated")
	n.Call("trade/credits.lapse", first, "ibank").MustAbort("too_early")
	n.Advance(25 * time.Hour)
	n.Call("trade/credits.present", presentation("1"), "ebank").MustAbort("lapsed")
	n.Call("trade/credits.lapse", first, "ibank").MustCommit(nil)
	if free := n.Balance("cash/accounts/ibank/free"); free != 1000 {
		t.Errorf("the issuer has %d", free)
	}
}
