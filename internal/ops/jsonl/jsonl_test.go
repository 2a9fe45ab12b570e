package jsonl_test

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/ops/jsonl"
)

func TestAValueThatNamesAFieldTwiceIsWrittenAsItIs(t *testing.T) {
	var out strings.Builder
	lines := jsonl.NewWriter(&out)
	lines.Write(jsontext.Value(`{"a":1,"a":2}`))
	lines.Write(3)
	if err := lines.Flush(); err != nil || out.String() != "{\"a\":1,\"a\":2}\n3\n" {
		t.Errorf("wrote %q: %v", &out, err)
	}
}
