package history_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
)

func TestJoinPairsSeveralHistoriesInTheWorkloadsOrder(t *testing.T) {
	const file = `{"genesis":{"accounts":1,"cargoes":0}}
{"at_ms":0,"id":"a","read":"cash/x/y"}
{"at_ms":10,"id":"b","read":"cash/x/y"}
{"at_ms":11,"id":"b","read":"cash/x/y"}
{"at_ms":15,"fault":"heal"}
{"at_ms":20,"id":"dropped","read":"cash/x/y"}
{"at_ms":30,"id":"c","read":"cash/x/y"}`
	w, err := workload.Read("w", strings.NewReader(file), strings.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	histories := []*jsonl.Reader{
		jsonl.NewReader("one", strings.NewReader(`{"id":"c","at_ms":30}`+"\n"+`{"id":"a","at_ms":0.5}`)),
		jsonl.NewReader("two", strings.NewReader(`{"id":"b","at_ms":11}`+"\n"+`{"id":"b","at_ms":10}`+"\n"+`{"id":"b","at_ms":10}`)),
	}
	var got []string
	err = history.Join(w, histories, func(pair history.Pair) {
		switch {
		case pair.Asked == nil:
			got = append(got, "unasked "+pair.Answer.ID)
		case pair.Answer == nil:
			got = append(got, pair.Asked.ID)
		default:
			got = append(got, fmt.Sprint(pair.Asked.ID, " ", pair.Asked.AtMs, pair.Answer.AtMs))
		}
	})
	if want := []string{"unasked b", "a 0 0.5", "b 10 10", "b 11 11", "dropped", "c 30 30"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}
