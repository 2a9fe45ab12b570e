package contract

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestLoneSurrogatesAreFound(t *testing.T) {
	// The group is a surrogate that has no partner.
	escapes := regexp.MustCompile(`\\u[dD][89abAB]..\\u[dD][c-fC-F]..|(\\u[dD][89a-fA-F]..)|\\.`)
	pieces := strings.Fields(`\ud800 \uDBFF \udc00 \uDFFF \ud7ff \ue000 \ufffd \u0000 \\ \n \" u d800 dc00 é`)
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		token := `"`
		for range random.IntN(7) {
			token += pieces[random.IntN(len(pieces))]
		}
		token += `"`
		want := slices.ContainsFunc(escapes.FindAllStringSubmatch(token, -1), func(match []string) bool { return match[1] != "" })
		if hasLoneSurrogate([]byte(token)) != want {
			t.Fatalf("%s: want %t", token, want)
		}
	}
}

func TestAReplacementCharacterAddsNoWorkForEachEscape(t *testing.T) {
	text := []byte(`"\ufffd` + strings.Repeat(`\n`, 4000) + `"`)
	allocations := testing.AllocsPerRun(3, func() {
		r := &reader{tokens: tokens{text: text}}
		if !r.advance(0, 0) {
			t.Fatal("the string was not read")
		}
		if _, err := r.unquote(); err != nil {
			t.Fatal(err)
		}
	})
	if allocations > 100 {
		t.Errorf("reading one string took %.0f allocations", allocations)
	}
}
