package chain_test

import (
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harbourline.example/calltree/port/evm/chain"
)

func TestAMistypedAddressIsRefused(t *testing.T) {
	key, err := chain.ParseKey("\ufeff0x" + strings.Repeat("0", 63) + "1\r\n")
	if err != nil {
		t.Fatal(err)
	}
	const address = "0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf"
	for text, good := range map[string]bool{
		address: true, strings.ToLower(address): true, address[2:]: false, address[:40]: false, address[:41] + "e": false,
	} {
		if got, err := chain.ParseAddress(text); good != (err == nil) || good && got != key.Address() {
			t.Errorf("%s gives %s, %v", text, got, err)
		}
	}
}

func TestAKeyIsInTheCurvesRange(t *testing.T) {
	for _, text := range []string{"", "01", strings.Repeat("0", 64), strings.Repeat("f", 64), strings.Repeat("1", 66)} {
		if _, err := chain.ParseKey(text); err == nil {
			t.Errorf("%q is taken for a key", text)
		}
	}
}

func TestValuesOfAnyLengthFollowTheOthers(t *testing.T) {
	var want strings.Builder
	for word := range strings.FieldsSeq("7 1 80 c0 2 6869> 1 20 20 0") {
		digits, left := strings.CutSuffix(word, ">")
		padding := strings.Repeat("0", 64-len(digits))
		if left {
			padding, digits = digits, padding
		}
		want.WriteString(padding + digits)
	}
	encoded := chain.Encode(chain.Tuple{7, true}, "hi", chain.List{chain.Tuple{[]byte{}}})
	if got := hex.EncodeToString(encoded); got != want.String() {
		t.Errorf("got %s", got)
	}
}

func TestAShortOrFalseOutputIsRefused(t *testing.T) {
	whole := chain.Output(chain.Encode(make([]byte, 32)))
	for size := range len(whole) + 1 {
		if _, err := whole[:size].Bytes(0); (err == nil) != (size == len(whole)) {
			t.Errorf("%d bytes give %v", size, err)
		}
	}
	if _, err := chain.Output(chain.Encode(32, chain.Word{0x80})).List(0); err == nil {
		t.Error("a huge list is read")
	}
}

func TestNoErrorShowsANodesURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	node, err := chain.NewNode(server.URL + "/secret")
	if err != nil {
		t.Fatal(err)
	}
	_, broken := node.ID(t.Context())
	_, malformed := chain.NewNode("ws://%/secret")
	for _, err := range []error{broken, malformed} {
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v", err)
		}
	}
}

func TestOnlyANodeOnLoopbackGoesWithoutTLS(t *testing.T) {
	for address, opens := range map[string]bool{
		"https://node.example": true, "http://127.0.0.1:8545": true, "http://node.example": false,
	} {
		if _, err := chain.NewNode(address); (err == nil) != opens {
			t.Errorf("%q: %v", address, err)
		}
	}
}
