package batch

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var defaults = Defaults{Method: "cash/bank.transfer", Signers: []string{"inst01"}}

func read(text string, defaults Defaults) (calls []string, err error) {
	file, err := Read("f", strings.NewReader(text), defaults)
	if err != nil {
		return nil, err
	}
	for _, l := range file.Lines {
		calls = append(calls, fmt.Sprintf("%s %s %v %s", l.ID, l.Method, l.Signers, l.Args))
	}
	return calls, err
}

const clean = "id,payee,amount,urgent\nA1,Müller,500,true\nA2,\"b, c\",9223372036854775807,\n"

func TestAFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	want := []string{
		`A1 cash/bank.transfer [inst01] {"amount":500,"payee":"Müller","urgent":true}`,
		`A2 cash/bank.transfer [inst01] {"amount":9223372036854775807,"payee":"b, c"}`,
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	separated := func(by string) string { return strings.NewReplacer(", ", ", ", ",", by).Replace(clean) }
	for name, text := range map[string]string{
		"clean":           clean,
		"from Windows":    "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"from an old Mac": strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16":          utf16,
		"semicolons":      "sep=;\n" + separated(";"),
		"tabs":            separated("\t"),
		"spaces":          separated(", "),
		"a title":         "Payments, March\n\n" + separated(";"),
		"a padded title":  "Payments of March,,,\n,,,\n" + clean,
		"a short row":     strings.Replace(clean, "807,", "807", 1),
		"a remark":        "id,payee,amount,urgent,note:skip\nA1,Müller,500,true,1.5\nA2,\"b, c\",9223372036854775807,,",
		"padding":         ",,,,,\n" + strings.ReplaceAll(clean, "\n", ",,\n,,,,,\n\n"),
		"other columns":   "urgent:bool,args.amount:int, ID ,payee:text\nTRUE,500,A1,Müller\n,9223372036854775807,A2,\"b, c\"",
		"JSON Lines": "\ufeff" + `{"id":"A1","args":{"urgent": true, "payee":"M\u00fcller","amount":500}}` + "\r\n\r\n" +
			`{"args":{"payee":"b, c","amount":9223372036854775807},"id":"A2","signers":["inst01"],"method":"cash/bank.transfer"}`,
	} {
		if got, err := read(text, defaults); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestColumnsCanSayWhatTheyHold(t *testing.T) {
	text := "id,method,signers,ref:text,parts:json,args.id,args\n" +
		`a,title/registry.sell,"inst02, inst01",007,"[1, {""b"":1,""a"":2}]",x,` + "\n" + `b,,,,,,"{""n"": 1.50}"`
	want := []string{
		`a title/registry.sell [inst02 inst01] {"id":"x","parts":[1,{"a":2,"b":1}],"ref":"007"}`,
		`b cash/bank.transfer [inst01] {"n":1.50}`,
	}
	if got, err := read(text, defaults); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestABadLineIsNamedAndNothingIsRead(t *testing.T) {
	for text, want := range map[string]string{
		clean + "A3,x,\"1,000\",":           `line 4: column amount: "1,000" is not a whole number`,
		clean + "A3,x,12.50,":               `line 4: column amount: "12.50" is not a whole number`,
		clean + "A3,x,1E+06,":               `line 4: column amount: "1E+06" is not a whole number`,
		clean + "A3,007,1,":                 `or name the column payee:text`,
		clean + "A3,x,five,":                `line 4: column amount: "five" is text, but "500" on line 2 is a whole number`,
		clean + "A3,x,1,000,true":           `line 4: "true" is in a column with no name`,
		clean + "A3,x,1":                    "line 4: the row has 3 cells of 4, and the file ends in it",
		clean + ",,1000,":                   "line 4: the call has no id",
		clean + "A1,Müller,501,true":        "line 4: line 2 has the id A1 too",
		clean + "1.23457E+11,x,1,":          "line 4: the id 1.23457E+11 looks like a number that a spreadsheet has rounded",
		clean + "A 3,x,1,":                  `line 4: id "A 3" must be`,
		clean + "\nA3,\"x,1,\nA4,x,1,":      "line 5: extraneous or missing",
		clean + "A3,M\xfcller,1,":           "line 4: this is not text in UTF-8",
		"id,a,a\n1,2,3":                     `line 1: two columns are named "a"`,
		"A1,inst01:0,500\nA2,inst01:0,600":  "line 1: the first row must name the columns",
		"id,n:int\na,x":                     `line 2: column n: "x" is not a whole number`,
		"id,n\n":                            "holds no calls",
		"\r\n":                              "holds no calls",
		`[{"id":"a"}]`:                      "is a JSON array",
		`{"id":"a"}` + "\n" + `{"id":"b"`:   "line 2: bad JSON",
		`{"id":"a","amount":1}`:             `line 1: unknown field "amount"`,
		`{"id":7}`:                          `line 1: "id" has the wrong type`,
		`{"id":"a","args":{"n":1,"n":2}}`:   "line 1: bad JSON",
		`{"id":"a","method":"pay"}`:         "line 1: a method is written",
		"{" + strings.Repeat(" ", 2<<20):    "line 1: the line is longer",
		"id\n" + strings.Repeat("?\n", 100): "line 11: id \"?\" must be",
	} {
		if got, err := read(text, defaults); got != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q: got %q and %v, want %q", text, got, err, want)
		}
	}
}

func TestMadeIDsSurviveEditsOfTheFile(t *testing.T) {
	named := defaults
	named.Name = Name{Ledger: "cash", Member: "inst01", Label: "payroll"}
	first, err := read("payee,amount\nann,5\nben,6\nann,5\n", named)
	if err != nil || first[0] == first[2] {
		t.Fatalf("got %q, %v", first, err)
	}
	second, err := read("amount;payee\n7;cy\n5;ann\n5;ann\n6;ben\n", named)
	if want := []string{first[0], first[2], first[1]}; err != nil || !slices.Equal(second[1:], want) {
		t.Errorf("got %q and %v, want %q", second, err, want)
	}
}

func TestARowThatSaysIDIsNotTakenForTheHeader(t *testing.T) {
	named := defaults
	named.Name = Name{Ledger: "cash", Member: "inst01", Label: "p"}
	if got, err := read("payee,country\nann,NL\nben,ID\ncy,SG\n", named); len(got) != 3 {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestNoRowIsPassedOver(t *testing.T) {
	named := defaults
	named.Name = Name{Ledger: "cash", Member: "inst01", Label: "p"}
	const header = "id,payee,amount,note:skip\n"
	for text, want := range map[string]string{
		"A1,ann,100,\nA2,ann,200,\n" + header + "p3,bob,300,urgent":                 "line 2: this row is above the names",
		"A1,ann,100\n" + header + "p3,bob,300,":                                     "line 1: this row is above the names",
		"\"March\nA1,ann,100,x\"\n" + header + "p3,bob,300,":                        "line 1: this row is above the names",
		"ann,x\"y,1\n" + header + "p3,bob,300,":                                     "line 1: bare",
		"ann,100\nzed,200":                                                          "line 1: the first row must name the columns",
		"id,to,amount,\"note:skip\np1,bob,100,\np2,bob,300,\"a, b\"\np3,bob,400,":   "line 1: extraneous or missing",
		"id,to,amount,\"note\np1,bob,100,\np2,bob,300,x\"\np3,bob,400,":             "line 1: the quoted cell",
		header + "p1,bob,100,rent\np2,bob,200,\"\np3,bob,400,\"\np4,bob,800,a deal": "line 3: the quoted cell",
		"\xff\xfei\x00d\x00,\x00a\x00\n\x00x\x00,\x00\x00\xd8b\x00":                 "line 2: a character here is damaged",
	} {
		if got, err := read(text, named); got != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %q and %v, want %q", text, got, err, want)
		}
	}
	// Two stray quotes in any two columns, with a later row that is whole or lacks its empty cells.
	for open := range 5 {
		for shut := range 5 {
			for _, width := range []int{5, max(shut+1, 3)} {
				first, second := strings.Split("p1,ben,200,,", ","), strings.Split("p2,cat,300,,", ",")[:width]
				first[open], second[shut] = `"`+first[open], second[shut]+`"`
				text := "id,payee:text,amount:text,ref:skip,note:skip\n" + strings.Join(first, ",") + "\n" + strings.Join(second, ",")
				if got, err := read(text, named); err == nil {
					t.Errorf("%q is read as %q", text, got)
				}
			}
		}
	}
	if got, err := read(header+"p1,bob,100,\"rent,\nMarch\"\np2,bob,5,", named); len(got) != 2 {
		t.Errorf("a remark of two lines: got %q, %v", got, err)
	}
}

func TestAFileWithNoIDsMayHaveATitle(t *testing.T) {
	named := defaults
	named.Name = Name{Ledger: "cash", Member: "inst01", Label: "p"}
	want, _ := read("payee,amount\nann,5", named)
	for _, text := range []string{
		"\nMarch payroll,\npayee,amount\nann,5", "March payroll\n\npayee,amount\nann,5", "sep=,\npayee,amount\nann,5",
		"sep=;\npayee;amount\nann;5", "Payroll, March\n\npayee;amount\nann;5", ",Payroll\n,\npayee,amount\n,\nann,5",
	} {
		if got, err := read(text, named); len(got) != 1 || !slices.Equal(got, want) {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

func TestAnIDIsOneCallWhateverItsRoot(t *testing.T) {
	_, err := read("id,method\nA1,cash/bank.transfer\nA1,fx/desk.remit", defaults)
	if err == nil || !strings.Contains(err.Error(), "line 3: line 2 has the id A1 too") {
		t.Errorf("got %v", err)
	}
}

func TestNoLineMayHaveTheIDThatIsMadeForAnother(t *testing.T) {
	const line = `"method":"cash/bank.pay","signers":["inst01"],"args":{}}` + "\n"
	defaults := Defaults{Name: Name{Ledger: "cash", Member: "inst01", Label: "pay"}}
	first, err := Read("first.jsonl", strings.NewReader("{"+line), defaults)
	if err != nil {
		t.Fatal(err)
	}
	named := `{"id":"` + first.Lines[0].ID + `",` + line
	for _, text := range []string{named + "{" + line, "{" + line + named} {
		if _, err := Read("both.jsonl", strings.NewReader(text), defaults); err == nil || !strings.Contains(err.Error(), "has the id") {
			t.Errorf("two lines with one id get %v", err)
		}
	}
}
