package workload_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/scenario/workload"
)

const (
	genesisLine = `{"genesis":{"accounts":80,"cargoes":20}}` + "\n"
	setLine     = `{"set":"pool/fund/funds/p1","value":9}` + "\n"
	callLine    = `{"at_ms":1.5,"id":"d1","call":"a/b.c","signers":["inst01"],"args":{"x":1.0,"y":2},"patience_ms":0}` + "\n"
	readLine    = `{"at_ms":2,"id":"r1","read":"title/registry/cargo/c7"}` + "\n"
	faultLine   = `{"at_ms":9,"fault":"kill","ledger":"cash","validator":0}` + "\n"
	cleanFile   = genesisLine + setLine + callLine + readLine + faultLine
)

func read(file string) (*workload.Workload, error) {
	return workload.Read("w", strings.NewReader(file), strings.NewReader(file))
}

func written(t *testing.T, w *workload.Workload) string {
	t.Helper()
	var file bytes.Buffer
	if err := w.Write(&file); err != nil {
		t.Fatal(err)
	}
	return file.String()
}

func TestAnUntidyFileReadsLikeACleanOne(t *testing.T) {
	w, err := read("\ufeff" + strings.TrimSpace(strings.ReplaceAll(cleanFile, "\n", " \r\n\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	if got := written(t, w); got != cleanFile {
		t.Errorf("read as\n%s", got)
	}
	if w.EndMs != 9 || len(w.Faults) != 1 || len(w.Repeated) != 0 {
		t.Errorf("summed up as %+v", w)
	}
}

func TestARepeatedCallMayOrderItsArgumentsDifferently(t *testing.T) {
	w, err := read(genesisLine + callLine + strings.Replace(callLine, `"x":1.0,"y":2`, `"y":2, "x":1.0`, 1))
	if err != nil || !w.Repeated["d1"] {
		t.Fatalf("got %+v, %v", w, err)
	}
}

func TestABadLineIsNamed(t *testing.T) {
	call := func(old, replacement string) string {
		return genesisLine + strings.Replace(callLine, old, replacement, 1)
	}
	for want, file := range map[string]string{
		"w is empty":                             "\n",
		"line 1: the first line":                 callLine,
		"line 2: the first line":                 genesisLine + genesisLine,
		"line 1: accounts is 0":                  `{"genesis":{"cargoes":1}}`,
		"line 1: cargoes is 9000000000":          `{"genesis":{"accounts":1,"cargoes":9000000000}}`,
		"line 3: bad JSON":                       genesisLine + "\n" + `{"at_ms":`,
		"line 2: the line is not a JSON object":  genesisLine + "[]",
		"line 2: the line is longer":             genesisLine + strings.Repeat("x", 2<<20),
		"line 2: a line has exactly one":         genesisLine + `{"at_ms":1}`,
		`line 2: "cash/x" is not a balance`:      genesisLine + `{"set":"cash/x","value":1}`,
		"line 2: value is -1":                    genesisLine + strings.Replace(setLine, "9", "-1", 1),
		"line 3: a set line must come before":    genesisLine + callLine + setLine,
		"line 3: at_ms is 1.5, which is before":  genesisLine + readLine + callLine,
		`line 2: "at_ms" is missing`:             call(`"at_ms":1.5,`, ""),
		`line 2: "at_ms" has the wrong type`:     call("1.5", `"soon"`),
		`line 2: unknown field "patience"`:       call("patience_ms", "patience"),
		`line 2: id "d 1"`:                       call("d1", "d 1"),
		`line 2: signer "inst41"`:                call("inst01", "inst41"),
		"line 2: the number of signers is 0":     call(`"inst01"`, ""),
		"line 2: deadline_ms is 0":               call("patience_ms", "deadline_ms"),
		"line 2: the size of args":               call("1.0", strings.Repeat("1", 70_000)),
		`line 3: an earlier line uses id "d1"`:   call("1.0", "1") + callLine,
		`line 2: "bank/x/y" is not a key`:        genesisLine + `{"at_ms":0,"id":"r","read":"bank/x/y"}`,
		`line 2: kill: ledger is "bank"`:         genesisLine + strings.Replace(faultLine, "cash", "bank", 1),
		"line 2: only a fault line may have a f": call(`"id"`, `"ledger":"cash","id"`),
	} {
		if _, err := read(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(cleanFile)
	f.Fuzz(func(t *testing.T, file string) {
		w, err := read(file)
		if err != nil {
			return
		}
		if err := w.Write(io.Discard); err != nil {
			t.Fatalf("a file that was accepted cannot be read again: %v", err)
		}
	})
}
