package batch

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"harbourline.example/calltree/internal/testing/knownbug"
)

var defaults = Defaults{Method: "cash/bank.transfer", Signers: []string{"inst01"}}

func read(text string, defaults Defaults) (calls []string, err error) {
	lines, err := Read("f", strings.NewReader(text), defaults)
	for _, l := range lines {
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
		clean + "A3,x,1":                    "line 4: the row has 3 cells, and there are 4 columns",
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
	named.IDPrefix = "payroll"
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
	named.IDPrefix = "p"
	if got, err := read("payee,country\nann,NL\nben,ID\ncy,SG\n", named); len(got) != 3 {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestNoRowIsPassedOver(t *testing.T) {
	named := defaults
	named.IDPrefix = "p"
	const header = "id,payee,amount,note:skip\n"
	for text, want := range map[string]string{
		"A1,ann,100,\nA2,ann,200,\n" + header + "p3,bob,300,urgent":                 "line 2: this row is above the names",
		"A1,ann,100\n" + header + "p3,bob,300,":                                     "line 1: this row is above the names",
		"A1,\nid,note:skip\np2,":                                                    "line 1: this row is above the names",
		"Ann Lee,\npayee,id\nzed,":                                                  "line 1: this row is above the names",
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

func TestARowOfTotalsIsNotACall(t *testing.T) {
	named := defaults
	named.IDPrefix = "p"
	const payments = "payee,amount\nann,100\nben,200\n"
	const mixed = "payee,amount,currency\nann,100,USD\nben,50,EUR\ncy,200,USD\ndi,20,EUR\n"
	const mixedWithIDs = "id,payee,amount,currency\na,ann,101,USD\nb,ben,50,EUR\nc,cy,200,USD\nd,di,20,EUR\n"
	for text, lines := range map[string][]int{
		payments + "Total,300":                                {4},
		payments + "Sum of March,300":                         {4},
		payments + ",300":                                     {4},
		payments + "\nGrand total:,299":                       {5},
		payments + "Subtotal,300\ncy,5":                       {4},
		"payee,amount\nann,100\nSumme,100\nben,5":             {3},
		"payee,amount\nTOTAL,300\nann,100\nben,200":           {2},
		"note,amount\nrent,100\n,200\n,300":                   {4},
		"id,payee,amount\na,ann,1\nb,ben,2\nTotal,,3":         {4},
		"id,payee,amount\na,ann,1\nb,ben,2\nc,Total,3":        {4},
		"payee,amount,currency\nann,1,USD\nben,2,USD\n,3,USD": {4},

		// The sheet has been sorted, or has subtotals.
		payments + "Total,700\nzoe,400":                                {4},
		payments + "cy,7\nSubtotal,500\nzoe,493":                       {5},
		payments + "Sales Total,41\nSubtotal north,9\nzoe,5":           {4, 5},
		payments + ",300\ncy,5\ndi,6\n,11\ned,1":                       {4, 7},
		payments + "Sum north,300\ncy,5\ndi,6\nSum south,11\ned,1":     {4, 7},
		"id,payee,amount\na,ann,1\nc,Total,3\nb,ben,2":                 {3},
		"payee,amount\nTotal,299\nann,100\nben,200\nTotal,299\ncy,700": {2, 5},

		// The label is not known.
		"payee,amount\nann,1250\nben,990\nYhteensä,2240":           {4},
		payments + "March,700\nzoe,400":                            {4},
		payments + "North,300\ncy,5\ndi,6\nSouth,11":               {4, 7},
		payments + "North,300\ncy,5\ndi,6\nSouth,11\nAll,311":      {4, 7, 8},
		"id,payee,amount\n1,ann,10\n2,ben,20\n3,cy,7\n4,March,37":  {5},
		"n,payee,amount\n1,ann,10\n2,ben,20\n3,cy,5\n4,Payroll,35": {5},

		"payee,amount\nNorth,300\nann,100\nben,200\nSouth,11\ncy,5\ndi,6":     {2, 5},
		payments + "North,300\ncy,5\nEast,5\ndi,10\ned,20\nSouth,30":          {4, 6, 9},
		"id,payee,amount\na,ann,1\nb,ben,2\nc,N,3\nd,cy,50\ne,di,61\nf,S,111": {4, 7},
		payments + "Yhteensä,300":                                             {4},

		// The rows of a total do not stand together.
		mixed + "Total USD,300,USD\nTotal EUR,70,EUR":        {6, 7},
		mixed + "Total (USD):,299,\nEUR total,71,":           {6, 7},
		mixed + "Total of dollars,300,USD":                   {6},
		mixed + "ed,9,CHF\nTotal of francs,9,CHF":            {7},
		mixed + "ann,7,EUR\nTotal ann,107,CHF":               {7},
		mixed + ",300,USD\n,70,EUR":                          {6, 7},
		mixed + "Dollars,300,USD\nEuros,70,EUR\nAll,370,any": {6, 7},
		mixedWithIDs + "e,Total USD,301,USD":                 {6},
		mixedWithIDs + "e,Dollars,301,USD\nf,Euros,70,EUR":   {6, 7},

		// A row with an id has a label, and is the sum of only some others.
		"id,payee,amount\na,cy,91\nb,ann,4117\nc,ben,733\nd,Subtotal north,4850":                     {5},
		"id,payee,amount\na,Subtotal north,4850\nb,ann,4117\nc,ben,733\nd,cy,91":                     {2},
		"id,payee,amount\na,ann,4117\nb,Grand Total,4117":                                            {3},
		"id,payee,amount,currency\na,ann,41,USD\nb,ben,7,EUR\nc,Total USD,41,USD\nd,Total EUR,7,EUR": {4, 5},
		mixedWithIDs + "e,Total USD,301,\nf,Total EUR,70,":                                           {6, 7},
		"id,payee,period,amount\na,ann,202701,1\nb,Total,202701,7":                                   nil,

		// The label is spelled in another way than the rows' cell, or the word is a value beside an equal payment.
		mixedWithIDs + "e,Grand Total usd,301,\nf,Total in EUR,70,":                   {6, 7},
		"id,payee,amount\na,ann,4117\nb,Total,4117":                                   {3},
		"id,payee,amount\na,ann,41\nb,Total,41\nc,ben,7\nd,Total,7":                   {3, 5},
		"id,payee,amount\na,ann,41\nb,Total,41\nc,ben,7\nd,cy,7\ne,Total,14":          {3, 6},
		"id,n,payee,amount\na,1,ann,19\nb,2,ben,45\nc,3,cy,29\nd,4,Sum,74":            {5},
		mixedWithIDs + "e,Sub total USD,299,":                                         {6},
		"id,payee,amount\na,ann,410\nb,Suma,410\nc,ben,75":                            nil,
		"id,kind,count,amount\na,part,1,410\nb,part,2,75\nc,total,3,900\nd,part,4,60": nil,

		// The word ends the label, and the number is out of date.
		mixedWithIDs + "e,North Subtotal,299,":        {6},
		mixedWithIDs + "e,north (sub-total):,299,":    {6},
		mixedWithIDs + "e,invoice 7 grand total,299,": nil,

		// Payments have a word for a total too.
		"id,payee,amount\na,ann,4117\nb,Total Energies,733\nc,Total payable,4850":                       {4},
		"id,payee,amount\na,ann,41\nb,ben,7\nc,Total payable,48\nd,Total Energies,9\ne,Total Wine,17":   {4},
		"id,payee,amount\na,ann,4117\nb,Clinica Total,733\nc,North Total,4850\nd,cy,91":                 {4},
		"id,payee,memo,amount\na,ann,Invoice Total,41\nb,ben,Invoice Total,7\nc,Total,,48\nd,cy,rent,9": {4},
		"id,memo,amount\na,May Total,41\nb,June Total,7\nc,Subtotal,48\nd,July Total,9\ne,Fee Total,2":  {4},

		// The subtotals have no label, so the grand total is half the sum of the other rows.
		"id,payee,amount\na,ann,887\nb,,887\nc,ben,279\nd,cy,69\ne,,348\nf,Total,1235": {7},

		// Groups differ only in their punctuation.
		"id,grade,amount\na,A+,4117\nb,A-,733\nc,A+,91\nd,A-,58\ne,Total A+,4208\nf,Total A-,791":    {6, 7},
		"payee,grade,amount\nann,A+,4117\nben,A-,733\ncy,A+,91\ndi,A-,58\nBest,A+,4208\nNext,A-,791": {6, 7},
		"id,unit,amount\na,usd,4117\nb,EUR,733\nc,USD,91\nd,EUR,58\ne,Total USD,4208":                {6},

		"id,memo,amount\na,May 1 Subtotal,10\nb,May 2 Subtotal,20\nc,May 3 Subtotal,30\nd,May 4 Subtotal,7": nil,

		mixed + "ed,300,USD":                                 nil,
		mixed + "Total Energies,301,USD":                     nil,
		mixed + "Total Energies,5,USD\nTotal Energies,5,USD": nil,
		"payee,amount\nann,5\nben,7\nann,5\nben,7":           nil,
		"payee,amount\nann,5\nann,5\nben,7\nben,7":           nil,
		"note,amount\nrefund,5\ntotal refund,70\nrent,9":     nil,
		"payee,amount\na,1\nb,1\na,2\nb,2\na,3\nb,3":         nil,

		// Two rows that share a cell are equal in some other number, such as their period.
		"name,period,amount\nann,202701,410\nSuma Rao,202701,520\ncy,202701,520\ndi,202701,335":             nil,
		"who,period,memo,amount\nann,202701,pay,410\nann,202701,lump sum,75\ncy,202701,pay,520\ndi,1,pay,9": nil,

		payments + "cy,300": nil,
		"id,payee,amount\na,ann,1\nb,ben,2\nc,cy,1\nd,di,4": nil,
		payments + "cy,300\ndi,7":                           nil,
		payments + "cy,300\ndi,100\ned,200\nfay,300":        nil,
		"payee,amount\nTotal,300":                           nil,
		"payee,amount\nann,100\nben,100":                    nil,
		"amount\n1\n1\n2":                                   nil,
		"payee,amount\nTotal Energies,100\nben,5\ncy,7":     nil,
		"n,payee,amount\n1,ann,10\n2,ben,20\n3,cy,5":        nil,
		"id,note,amount\na,x,10\nb,y,20\nc,,30":             nil,
		"id,payee,amount\na,ann,1\nb,Total,7":               nil,
		"id,kind,amount\na,total,1\nb,part,2\nc,total,400":  nil,
		"kind,amount\ntotal,1\ntotal,2\ntotal,400\ntotal,9": nil,
	} {
		var want []error
		for _, line := range lines {
			want = append(want, fmt.Errorf("f, line %d: %w", line, errTotals))
		}
		if _, err := read(text, named); fmt.Sprint(err) != fmt.Sprint(errors.Join(want...)) {
			t.Errorf("%q: got %v, want faults on lines %v", text, err, lines)
		}
		// A memo that every row has changes nothing.
		for _, memo := range []string{"Invoice Total", "Invoice Subtotal", "Subtotal due", "lump sum"} {
			header, rows, _ := strings.Cut(text, "\n")
			withMemo := func(memo string) error {
				_, err := read(header+",remark\n"+regexp.MustCompile(`(?m).$`).ReplaceAllString(rows, "$0,"+memo), named)
				return err
			}
			if got, want := withMemo(memo), withMemo("rent"); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%q with the memo %q: got %v, want %v", text, memo, got, want)
			}
		}
	}
}

func TestATotalOfTwoRoundPaymentsWithAnUnknownLabel(t *testing.T) {
	named := defaults
	named.IDPrefix = "p"
	var verdict error
	if got, err := read("payee,amount\nann,100\nben,200\nMarch,300", named); err == nil {
		verdict = fmt.Errorf("the total is sent: %q", got)
	}
	knownbug.Expect(t, verdict, "the total is sent")
}

func TestATitleThatIsTakenForTheHeaderIsNamed(t *testing.T) {
	named := defaults
	named.IDPrefix = "p"
	for _, title := range []string{"March payroll,", "March payroll", "sep=,"} {
		_, err := read("\n"+title+"\npayee,amount\nann,5", named)
		if !strings.Contains(fmt.Sprint(err), "delete line 2 if it is a title") {
			t.Errorf("%q: got %v", title, err)
		}
	}
}

func TestAnIDIsOneCallWhateverItsRoot(t *testing.T) {
	_, err := read("id,method\nA1,cash/bank.transfer\nA1,fx/desk.remit", defaults)
	if err == nil || !strings.Contains(err.Error(), "line 3: line 2 has the id A1 too") {
		t.Errorf("got %v", err)
	}
}
