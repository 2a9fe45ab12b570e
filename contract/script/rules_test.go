package script_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/contracttest"
)

const creditsSource = `
def issue(ctx, banks, note):
    ctx.put("credit/1", {"banks": banks, "note": note})
    ctx.open("cover/" + ctx.submitter)
    ctx.open("cover/all")
    ctx.emit("issued", {"credit": 1}, to = banks)

def may_read(member, key, record):
    return key.startswith("cover/") or member in record["banks"]

def may_see_statement(member, key):
    return key == "cover/" + member

method(issue, takes = {"banks": list, "note": str}, any_member = True)
`

type letter struct {
	Banks []string `json:"banks"`
	Note  string   `json:"note"`
}

// creditsInGo is creditsSource.
func creditsInGo() contract.Program {
	const credits, covers = contract.Records[letter]("credit/"), contract.Balances("cover/")
	issue := func(ctx contract.Context, l letter) (struct{}, error) {
		credits.Put(ctx, "1", l)
		covers.Open(ctx, ctx.Submitter())
		covers.Open(ctx, "all")
		ctx.EmitTo(l.Banks, "issued", map[string]int{"credit": 1})
		return struct{}{}, nil
	}
	named := func(member, _ string, l letter) bool { return slices.Contains(l.Banks, member) }
	return contract.Native{
		Methods:     map[string]contract.Handler{"issue": contract.Func(issue, contract.AnyMember)},
		Readable:    func(_, key string) bool { return strings.HasPrefix(key, string(covers)) },
		RecordRules: []contract.RecordRule{credits.ReadableBy(named)},
		Statements:  func(member, key string) bool { return key == string(covers)+member },
	}
}

func TestGoAndStarlarkNameWhoSeesWhat(t *testing.T) {
	compiled := []contract.Definition{{Name: "c", Version: 1, Program: creditsInGo()}}
	for _, ledger := range []string{"a", "b"} {
		n := contracttest.New(t, contracttest.Config{
			Members: []string{"alice", "bob", "carol"},
			Ledgers: []contracttest.Ledger{{Name: "a"}, {Name: "b", Contracts: compiled}},
		})
		n.DeploySource("a", "c", creditsSource)
		issue := func(banks ...string) *contracttest.Submission {
			return n.Call(ledger+"/c.issue", letter{banks, strings.Repeat("x", 60_000)}, "alice")
		}
		issue("alice", "bob", "bob").MustCommit(nil)
		issue("not a name").MustAbort(contract.Failed)
		issue(slices.Repeat([]string{"bob"}, 65)...).MustAbort(contract.Failed)
		if events := n.Events(); len(events) != 1 || !slices.Equal(events[0].Parties, []string{"bob"}) {
			t.Errorf("ledger %s has the events %v", ledger, events)
		}
		var got []bool
		for _, member := range []string{"alice", "bob", "carol"} {
			got = append(got, n.MayRead(member, ledger+"/c/credit/1"), n.MayRead(member, ledger+"/c/credit/2"),
				n.MayRead(member, ledger+"/c/cover/none"),
				n.MaySeeStatement(member, ledger+"/c/cover/alice"), n.MaySeeStatement(member, ledger+"/c/cover/all"))
		}
		const want = "[true false true true false true false true false false false false true false false]"
		if fmt.Sprint(got) != want || !n.MaySeeStatement(contracttest.Auditor, ledger+"/c/cover/all") {
			t.Errorf("ledger %s allows %v", ledger, got)
		}
	}
}

func TestMisshapenRulesAndAudiencesAreNamed(t *testing.T) {
	for source, want := range map[string]string{
		"def may_read(a, b, c, d): pass":       "may_read must be a function",
		"def may_see_statement(a, b, c): pass": "may_see_statement must be a function",
		"may_see_statement = True":             "may_see_statement must be a function",
	} {
		if _, err := script.Compile("c", methodOf("pass")+source); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v", source, err)
		}
	}
	for _, to := range []string{"'bob'", "[1]", "None"} {
		n := network(t)
		n.DeploySource("a", "c", methodOf("ctx.emit('e', {}, to = "+to+")"))
		n.Call("a/c.run", object{}, "alice").MustAbort(contract.Failed)
	}
}

func TestFormat2KnowsNoneOfTheNewRules(t *testing.T) {
	if _, err := script.CompileFormat2("c", creditsSource); !strings.HasSuffix(fmt.Sprint(err), "of a member and a key") {
		t.Error("a read rule that takes the record gave", err)
	}
	for _, source := range []string{"may_see_statement = 1", "def may_see_statement(member, key): return True"} {
		program, err := script.CompileFormat2("c", methodOf("pass")+source)
		if err != nil {
			t.Fatal(err)
		}
		if allowed, _, _ := contract.JudgeOf(program).JudgeStatement("alice", "k"); allowed {
			t.Errorf("%s allows a statement", source)
		}
	}
}
