package contract

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"harbourline.example/calltree/contract/internal/fault"
)

type (
	code string
	leg  struct {
		Via  *string `json:"via,omitempty"`
		Days int64   `json:"days,omitempty"`
	}
	voyage struct {
		Note string `json:"<é>,omitempty"`
		party
		Count   int64 `json:"count"`
		Port    code
		Urgent  bool `json:"urgent,omitempty"`
		Insured bool `json:"insured"`
		Leg     leg  `json:"leg"`
		Skipped int  `json:"-"`
	}
	shout string
)

func (s *shout) MarshalText() ([]byte, error) { return []byte(strings.ToUpper(string(*s))), nil }

const voyageText = `{"<é>":"é","name":"a b","count":-120,"Port":"","urgent":true,"insured":false,` +
	`"leg":{"via":"x","days":999999999999999999}}`

// comparePlain reports whether the plain way took the text.
func comparePlain(t *testing.T, text []byte) bool {
	layout := layoutOf(reflect.TypeFor[voyage]())
	for _, from := range []source{fromCaller, fromCallee, fromStore} {
		got, gotErr := decode[voyage](nil, text, from)
		want, wantErr := decodeAny[voyage](layout, text, from)
		if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotErr, wantErr) {
			t.Fatalf("%q: read %+v, %v, and the reader %+v, %v", text, got, gotErr, want, wantErr)
		}
		got.Port = code(text)
		if written, library := encode(Context{}, got), encodeAny(Context{}, got); !bytes.Equal(written, library) {
			t.Fatalf("%+v: wrote %s, and the library %s", got, written, library)
		}
		// The second is as large as an address, and the third is one.
		for _, boxed := range []any{got, struct{ N int64 }{got.Count}, struct {
			Via *string `json:"via,omitempty"`
		}{got.Leg.Via}, got.Leg, &got, nil} {
			if written, library := encode(Context{}, boxed), encodeAny(Context{}, boxed); !bytes.Equal(written, library) {
				t.Fatalf("%#v in an interface: wrote %s, and the library %s", boxed, written, library)
			}
		}
	}
	_, taken := decodePlain[voyage](layout.plain, text)
	return taken
}

func TestPlainStructsAreReadAndWrittenAsAnyOthers(t *testing.T) {
	pieces := strings.Fields(`" , : { } [ \ \n \u0041 \ud800 - 0 9 .0 e1 null true false ` +
		`"count":1, "days":0 "via":null, "x":1, "Name":"b", ` +
		"\xff \x01 \x7f é \"\" {} +")
	pieces = append(pieces, "", "", "", " ", "\u2028")
	random, taken := rand.New(rand.NewPCG(1, 2)), 0
	for range 30_000 {
		text := voyageText
		if random.IntN(2) == 0 {
			text = `{"leg":{"days":10},"insured":true,"Port":"p","count":0,"name":""}`
		}
		for range 1 + random.IntN(2) {
			at := random.IntN(len(text) + 1)
			text = text[:at] + pieces[random.IntN(len(pieces))] + text[min(at+random.IntN(3)*random.IntN(8), len(text)):]
		}
		if comparePlain(t, []byte(text)) {
			taken++
		}
	}
	if taken < 300 {
		t.Errorf("only %d texts were read the plain way", taken)
	}
}

func TestAnIntegerIsReadAsByTheReader(t *testing.T) {
	for _, text := range []string{
		"", "0", "-0", "-", "7", "-120", "01", "1.0", "1e1", " 1", "1 ", "+1", "null", `"1"`, "999999999999999999",
		"9223372036854775807", "-9223372036854775808", "9223372036854775808",
	} {
		for _, from := range []source{fromCaller, fromCallee, fromStore} {
			got, gotErr := decode[int64](nil, []byte(text), from)
			want, wantErr := decodeAny[int64](layoutOf(reflect.TypeFor[int64]()), []byte(text), from)
			if got != want || !reflect.DeepEqual(gotErr, wantErr) {
				t.Errorf("%q: read %d, %v, and the reader %d, %v", text, got, gotErr, want, wantErr)
			}
		}
	}
}

func FuzzPlain(f *testing.F) {
	f.Add([]byte(voyageText))
	f.Fuzz(func(t *testing.T, text []byte) { comparePlain(t, text) })
}

func TestOnlyPlainStructsArePlain(t *testing.T) {
	for _, value := range []any{
		"", &party{}, order{}, struct{ *party }{}, struct{ S shout }{}, struct{ N int32 }{}, struct{ S *string }{},
		struct{ N *int64 }{}, struct{ B *bool }{}, struct{ L *leg }{},
		struct {
			N int64 `json:",string"`
		}{},
		struct {
			L leg `json:",omitempty"` //nolint:modernize // The tag is what is tested.
		}{},
	} {
		if layoutOf(reflect.TypeOf(value)).plain != nil {
			t.Errorf("%T is taken for plain", value)
		}
	}
}

type cargo struct {
	Owner   string `json:"owner"`
	Lien    bool   `json:"lien"`
	Version int64  `json:"version"`
	Country string `json:"country"`
	Value   int64  `json:"value"`
}

var cargoText = []byte(`{"owner":"inst02:41","lien":false,"version":12,"country":"SG","value":1250000}`)

func TestAPlainStructAllocatesOnlyItsText(t *testing.T) {
	if n := testing.AllocsPerRun(100, func() { encode(Context{}, stored[cargo](Context{}, "k", cargoText)) }); n != 1 {
		t.Errorf("reading and writing a record made %v allocations", n)
	}
}

func TestABalanceAndAnEventTakeThePlainWay(t *testing.T) {
	balance, event := []byte("1250000"), any(stored[cargo](Context{}, "k", cargoText))
	if n := testing.AllocsPerRun(100, func() { stored[int64](Context{}, "k", balance) }); n != 0 {
		t.Errorf("reading a balance made %v allocations", n)
	}
	if n := testing.AllocsPerRun(100, func() { encode(Context{}, event) }); n != 1 {
		t.Errorf("writing an event made %v allocations", n)
	}
}

func BenchmarkRecord(b *testing.B) {
	layout, record := layoutOf(reflect.TypeFor[cargo]()), stored[cargo](Context{}, "k", cargoText)
	for _, c := range []struct {
		name string
		run  func()
	}{
		{"read", func() { stored[cargo](Context{}, "k", cargoText) }},
		{"read by the reader", func() { _, _ = decodeAny[cargo](layout, cargoText, fromStore) }},
		{"write", func() { encode(Context{}, record) }},
		{"write by the library", func() { encodeAny(Context{}, record) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.run()
			}
		})
	}
}

func decodeAny[T any](layout *layout, encoded []byte, from source) (T, *fault.Fault) {
	return readAs[T](&reader{tokens: tokens{text: encoded}, from: from}, layout)
}
