package batch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func agree(text string, rows int, sums ...string) error {
	named := defaults
	named.Name = Name{Ledger: "cash", Member: "inst01", Label: "p"}
	file, err := Read("f", strings.NewReader(text), named)
	if err != nil {
		return err
	}
	stated, err := ParseFigures(rows, sums)
	if err != nil {
		return err
	}
	return file.Agree(stated)
}

func TestAFileMustHaveItsSendersFigures(t *testing.T) {
	const payments, lines = "payee,amount\nann,100\nben,200\n", `{"args":{"n":1.25}}` + "\n" + `{"args":{"n":"2.5"}}`
	for _, c := range []struct {
		text string
		rows int
		sums string
		want string
	}{
		{payments, 2, "amount=300", "<nil>"},
		{payments + "Total Energies,300", 3, "amount=600", "<nil>"},
		{"name\nann\nben\n", 2, "", "<nil>"},
		{"amount\n9223372036854775807\n9223372036854775807\n", 2, "amount=18446744073709551614", "<nil>"},
		{"amount:text\n12.50\n7\n", 2, "", "where NAME is amount"},
		{"amount:text\n12.50\n7\n", 2, "amount=19.5", "<nil>"},
		{"id;amount:text\na;12,50\nb;7,25\n", 2, "", "where NAME is amount"},
		{"id;amount:text\na;1.212,50\nb;7\nc;-1 000,25\n", 3, "amount=219.25", "<nil>"},
		{"id;amount:text\na;1,212.50\nb;1,00,000\n", 2, "", "where NAME is amount"},
		{"id;amount:text\na;1,212.50\nb;1,00,000\n", 2, "amount=101212.5", "<nil>"},
		{"id;amount:text\na;1,250\nb;7\n", 2, "amount=1257", "<nil>"},
		{"id;amount:text\na;1,250\nb;7\n", 2, "amount=8.25", "<nil>"},
		{"id;amount:text\na;12,50\nb;7,25\n", 2, "amount=1975", "amount adds up to 19.75"},
		{"id;amount:text\na;12,50\nb;7.25\n", 2, "amount=19.75", "cannot add up amount"},
		{"id;amount:text\na;12,50\nb;7,25\nall;19,75\n", 2, "amount=19.75", "Without line 4"},
		{"note:text\n12.50\nrent\n", 2, "", "<nil>"},
		{lines, 0, "", "--rows N"},
		{lines, 0, "n=3.75", "--rows N"},
		{`{"args":{"legs":[{"n":1}]}}`, 0, "", "--rows N"},
		{`{"args":{"n":"12.50"}}`, 0, "", "--rows N"},
		{`{"args":{"n":"12,50"}}`, 0, "", "--rows N"},
		{`{"args":{"legs":["-1 212,50"]}}`, 0, "", "--rows N"},
		{`{"args":{"n":"1,212.50"}}`, 0, "", "--rows N"},
		{`{"args":{"note":"flat 12, rent"}}`, 0, "", "--rows N"},
		{lines, 2, "", "<nil>"},
		{"amount,remark:skip\n1,no e", 1, "amount=1", "<nil>"},
		{lines, 2, "n=3.75", "<nil>"},
		{lines, 3, "", "it has 2 calls, and --rows says 3"},
		{lines, 0, "n=3", "n adds up to 3.75, and --sum says 3"},
		{payments, 0, "", "where NAME is amount"},
		{payments, 2, "", "where NAME is amount"},
		{payments, 0, "amount=300", "--rows N"},
		{"args\n\"{\"\"n\"\":1}\"\n", 1, "", "where NAME is n"},
		{"name\nann\n", 0, "", "--rows N"},
		{payments + "March,300\n", 2, "amount=300", "Without line 4 it would agree"},
		{payments + "March,300\n", 3, "amount=300", "amount adds up to 600, and --sum says 300"},
		{payments + "ann,100\n", 2, "amount=300", "Without one of the lines 2, 4"},
		{payments + "North,300\nAll,300\n", 2, "amount=300", "Look for rows of totals"},
		{payments, 3, "amount=700", "cut short after line 3"},
		{"cy,\n" + payments, 3, "amount=300", "line 1, which is read as a title"},
		{payments + "cy,4", 3, "amount=700", "see that the last line, 4, is whole"},
		{payments, 2, "amuont=300", "no call in f has that argument"},
		{payments, 2, "payee=1", `line 2: --sum cannot add up payee, since "ann" is not a number`},
		{payments, 2, "amount=3,000", "in plain digits"},
		{payments, 2, "300", "in plain digits"},
		{payments, 2, "amount=300 amount=300", "twice"},
	} {
		if got := fmt.Sprint(agree(c.text, c.rows, strings.Fields(c.sums)...)); !strings.Contains(got, c.want) {
			t.Errorf("%q with %d and %q: got %s, want %s", c.text, c.rows, c.sums, got, c.want)
		}
	}
}

func TestNoTotalIsSentAndNoHonestFileRefused(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		rows, sum := []string{"payee,amount\n"}, 0
		for range 1 + random.IntN(8) {
			amount := 1 + random.IntN([]int{3, 100_000}[seed%2])
			payee := []string{"ann", "Total", "Subtotal north"}[random.IntN(3)]
			rows, sum = append(rows, fmt.Sprintf("%s,%d\n", payee, amount)), sum+amount
		}
		send := func(text string) error { return agree(text, len(rows)-1, fmt.Sprint("amount=", sum)) }
		honest := strings.Join(rows, "")
		if err := send(honest); err != nil {
			t.Errorf("%q is refused: %v", honest, err)
		}
		at := 1 + random.IntN(len(rows))
		if padded := strings.Join(slices.Insert(slices.Clone(rows), at, fmt.Sprintf("x,%d\n", sum)), ""); send(padded) == nil {
			t.Errorf("%q is sent", padded)
		}
		for end := range len(honest) - 1 {
			if send(honest[:end]) == nil {
				t.Errorf("%q is sent, though it was cut from %q", honest[:end], honest)
			}
		}
	}
}

func TestAnIDMustSurviveEditing(t *testing.T) {
	for id := range strings.FieldsSeq(`#INV-1 =A1 +44 -a @a 000417 0 123456789012 1.50 1E5 12e345 2027-03-01 1/2 10:30 3-4 2027-0001
		MAR1 1-Sep sept-2 2027-01-07T10:00:00 TRUE N/A n/a - -- NULL None TBD #N/A`) {
		if _, err := read("id,amount\n"+id+",1\n", defaults); err == nil {
			t.Errorf("the id %s is taken", id)
		}
	}
	for id := range strings.FieldsSeq(`a 417 99999999999 INV-000417 2027/INV/1 march MARK1 1-2-3-4 4a7e0d
		0f8fad5b-d9cb-469f-a165-70867728950e`) {
		if _, err := read("id,amount\n"+id+",1\n", defaults); err != nil {
			t.Error(err)
		}
	}
	for text, want := range map[string]string{
		`{"id":"000417"}`:                  "<nil>",
		`{"id":"N/A"}`:                     "stands for a missing one",
		`{"id":"a"}` + "\n" + `{"id":"a"}`: "line 1 has the id a too",
		"id,n\na,1\na,1\n":                 "line 2 has the id a too",
	} {
		if _, err := read(text, defaults); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestAFileThatIsCutAnywhereSendsNoOtherCalls(t *testing.T) {
	for _, whole := range []string{
		"id,amount,payee\na,100,inst02:7\nb,200,inst02:12\n",
		"amount;payee;id\r\n100;ann;INV-2\r\n200;ben;INV-12\r\n",
		"id,amount,payee\ra,100,ann\rb,200,benny\r",
		"id,amount,payee\na,100,ann\nb,200,\"ben \"\"junior\"\"\"\n",
		"id,amount,account\na,100,7\nb,200,12\n",
		"id,payee,amount\na,ann,300\nb,ben,0\n",
		"id,amount,signers\na,100,ann\nb,200,ann ben\n",
		`{"id":"a","args":{"amount":100}}` + "\n" + `{"id":"b","args":{"amount":200}}` + "\n",
	} {
		if err := agree(whole, 2, "amount=300"); err != nil {
			t.Fatal(err)
		}
		meant, _ := read(whole, defaults)
		for end := range len(whole) {
			sent, _ := read(whole[:end], defaults)
			if (agree(whole[:end], 2, "amount=300") == nil || agree(whole[:end], 0) == nil) && !reflect.DeepEqual(sent, meant) {
				t.Errorf("%q is sent, though it was cut from %q", whole[:end], whole)
			}
		}
	}
}

func TestJSONLinesWithNoNumbersAreNotSentInPart(t *testing.T) {
	const first = `{"id":"first-of-two","args":{"invoice":"INV-1"}}` + "\n"
	if err := agree(first, 0); !errors.Is(err, ErrUnstated) {
		t.Errorf("with no count: %v", err)
	}
	if agree(first, 2) == nil {
		t.Error("the first line would be sent alone")
	}
}
