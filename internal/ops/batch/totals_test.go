package batch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// sheetRow is a row of a generated file.
type sheetRow struct {
	payee, region, memo string
	count, amount       int
}

// sheet generates a file. Its seed chooses the length, the kind of amounts, and whether it has other numbers.
type sheet struct {
	*rand.Rand
	rows []sheetRow
}

var regions = []string{"north", "south", "USD", "New York"}

func newSheet(seed uint64) *sheet {
	s := &sheet{Rand: rand.New(rand.NewPCG(seed, 1))}
	units, unit := []int{500_000, 1000, 50}[seed%3], []int{1, 1, 100}[seed%3]
	for n := range []int{6, 12, 30, 100}[s.IntN(4)] {
		region := regions[s.IntN(len(regions))]
		s.rows = append(s.rows, sheetRow{fmt.Sprint("payee", n), region, "part", 1 + s.IntN(5), (1 + s.IntN(units)) * unit})
	}
	return s
}

func (s *sheet) any() *sheetRow { return &s.rows[s.IntN(len(s.rows))] }

// subtotals adds the sums of one region or of all. Those of a sorted sheet follow their rows, and others stand anywhere.
func (s *sheet) subtotals(label func(region string) string, sorted bool) {
	if sorted {
		slices.SortStableFunc(s.rows, func(a, b sheetRow) int { return strings.Compare(a.region, b.region) })
	}
	payments, only := slices.Clone(s.rows), []string{"", s.any().region}[s.IntN(2)]
	for _, region := range regions {
		total, at := sheetRow{payee: label(region), region: []string{"", "all", region}[s.IntN(3)], memo: "part", count: 1}, 0
		for _, r := range payments {
			if r.region == region {
				total.amount, at = total.amount+r.amount, slices.Index(s.rows, r)+1
			}
		}
		if !sorted {
			at = s.IntN(len(s.rows) + 1)
		}
		if total.amount > 0 && (only == "" || only == region) {
			s.rows = slices.Insert(s.rows, at, total)
		}
	}
}

func (s *sheet) String() string {
	other := s.IntN(3)
	text := "id,payee,region,memo,other,amount\n"
	for n, r := range s.rows {
		cell := []string{"", "202701", fmt.Sprint(r.count)}[other]
		text += fmt.Sprintf("r%d,%s,%s,%s,%s,%d\n", n, r.payee, r.region, r.memo, cell, r.amount)
	}
	return text
}

const sheetsOfAKind = 150

// refusals counts the generated files of one kind that are refused for their totals.
func refusals(t *testing.T, edit func(*sheet)) (count int) {
	for seed := range uint64(sheetsOfAKind) {
		s := newSheet(seed)
		edit(s)
		if _, err := read(s.String(), defaults); errors.Is(err, errTotals) {
			count++
		} else if err != nil {
			t.Fatal(err)
		}
	}
	t.Logf("%d of %d files are refused", count, sheetsOfAKind)
	return count
}

func TestASubtotalIsRefusedHoweverItIsSpelled(t *testing.T) {
	for _, form := range []string{
		"Total %s", "%s Total", "Grand Total %s", "Sub total %s", "SUB-TOTAL: %s",
		"Total in %s", "Sum of the %s rows", "%s (total)", "Summe für %s",
	} {
		t.Run(form, func(t *testing.T) {
			if count := refusals(t, func(s *sheet) {
				spell := []func(string) string{strings.Clone, strings.ToUpper, strings.ToLower}[s.IntN(3)]
				if s.IntN(4) == 0 {
					s.any().payee = []string{"Total Energies", "Suma"}[s.IntN(2)]
				}
				s.subtotals(func(region string) string { return fmt.Sprintf(form, spell(region)) }, s.IntN(3) == 0)
			}); count != sheetsOfAKind {
				t.Errorf("%d files have their totals paid", sheetsOfAKind-count)
			}
		})
	}
}

// One payment that equals another is no sign of a total, so each region here has several.
func TestASubtotalNeedNotNameItsRows(t *testing.T) {
	for _, label := range []string{"Total", "Subtotal", "Total of the above"} {
		t.Run(label, func(t *testing.T) {
			if count := refusals(t, func(s *sheet) {
				for n, region := range slices.Concat(regions, regions) {
					s.rows = append(s.rows, sheetRow{fmt.Sprint("other", n), region, "part", 1, s.any().amount})
				}
				s.subtotals(func(string) string { return label }, s.IntN(2) == 0)
			}); count != sheetsOfAKind {
				t.Errorf("%d files have their totals paid", sheetsOfAKind-count)
			}
		})
	}
}

func TestPaymentsWithWordsForATotalHideNoSubtotal(t *testing.T) {
	for name, edit := range map[string]func(*sheet){
		"memos": func(s *sheet) {
			for n := range s.rows {
				s.rows[n].memo = "Invoice Total"
			}
		},
		"payees": func(s *sheet) {
			s.any().payee, s.any().payee, s.any().payee = "Total Energies", "Total Energies", "Suma Rao"
		},
	} {
		t.Run(name, func(t *testing.T) {
			if count := refusals(t, func(s *sheet) {
				for n, region := range slices.Concat(regions, regions) {
					s.rows = append(s.rows, sheetRow{fmt.Sprint("other", n), region, "part", 1, s.any().amount})
				}
				edit(s)
				s.subtotals(func(string) string { return "Total payable" }, s.IntN(2) == 0)
			}); count != sheetsOfAKind {
				t.Errorf("%d files have their totals paid", sheetsOfAKind-count)
			}
		})
	}
}

// Some are refused all the same, since a payment to Suma that is the sum of its neighbours reads just as a total does.
func TestHonestFilesWithWordsForATotalAreSeldomRefused(t *testing.T) {
	memos := func(memo func(n int) string) func(*sheet) {
		return func(s *sheet) {
			for n := range s.rows {
				if s.IntN(3) == 0 {
					s.rows[n].memo = memo(n)
				}
			}
		}
	}
	for name, edit := range map[string]func(*sheet){
		"no such word":   func(*sheet) {},
		"total and part": memos(func(int) string { return "total" }),
		"lump sum":       memos(func(int) string { return "lump sum" }),
		"invoices":       memos(func(n int) string { return fmt.Sprint("total of invoice ", n) }),
		"own payee":      memos(func(n int) string { return fmt.Sprint("total for payee", n) }),
		"Suma":           func(s *sheet) { s.any().payee = "Suma" },
		"Suma Rao":       func(s *sheet) { s.any().payee = "Suma Rao" },
		"Total Energies": func(s *sheet) { s.any().payee, s.any().payee = "Total Energies", "Total Energies" },
		"equal neighbours": func(s *sheet) {
			s.rows[3].payee, s.rows[3].amount = "Suma", s.rows[2].amount
		},
	} {
		t.Run(name, func(t *testing.T) {
			if count := refusals(t, edit); count > sheetsOfAKind/20 {
				t.Errorf("%d of %d honest files are refused", count, sheetsOfAKind)
			}
		})
	}
}

func TestATotalWithAnIDThatNoLongerAddsUp(t *testing.T) {
	var verdict error
	if got, err := read("id,payee,amount\na,ann,4117\nb,ben,733\nc,Total,4941", defaults); err == nil {
		verdict = fmt.Errorf("the total is sent: %q", got)
	}
	knownbug.Expect(t, verdict, "the total is sent")
}

func TestATotalAmongManyPayeesWithSuchAWord(t *testing.T) {
	var verdict error
	if got, err := read("id,payee,amount\na,ann,4117\nb,ben,733\nc,Total payable,4850\n"+
		"d,Total Energies,9\ne,Total Wine,17\nf,Total Gym,61\ng,Suma Rao,38", defaults); err == nil {
		verdict = fmt.Errorf("the total is sent: %q", got)
	}
	knownbug.Expect(t, verdict, "the total is sent")
}
