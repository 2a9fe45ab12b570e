// Package conventions runs the rules of docs/design/architecture.md as tests.
package conventions

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "harbourline.example/calltree/"

// The packages whose results must depend on their arguments alone, with those beneath them.
var pure = []string{
	"contract", "harbourline", "internal/ledger", "internal/protocol/merkle", "internal/order/simplex/replica",
	"internal/migrate", "internal/validator/blockpath", "internal/validator/pool", "internal/validator/throttle",
}

// The packages that start threads and read the time only through a thread.Runtime, so that the simulator can run them.
var simulated = []string{"internal/order/simplex", "internal/validator/driver"}

var (
	impureImports = []string{"crypto/rand", "math/rand", "net", "net/http", "os", "os/exec", "syscall"}
	clockCalls    = []string{"After", "AfterFunc", "NewTicker", "NewTimer", "Now", "Since", "Sleep", "Tick", "Until"}
)

// The scenario, and the packages that may import it.
var (
	scenario = []string{"harbourline", "internal/scenario"}
	drivers  = []string{"cmd", "tools/promises"}
)

// What judges a run shares no logic with the product. Beside each other, the judges may import only what reads their input.
var (
	judges = []string{"internal/scenario/serial", "internal/scenario/audit", "tools/promises/judge", "tools/promises/record"}
	judged = []string{"internal/scenario/workload", "internal/scenario/history", "internal/ops/jsonl", "wire"}
)

// The ledger knows none of what surrounds it.
var shell = []string{"cli", "client", "internal/order", "internal/validator"}

func within(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return name == folder || strings.HasPrefix(name, folder+"/") })
}

// breaches returns the rules that a file of a package breaks.
func breaches(name string, file *ast.File) (found []string) {
	pkg := path.Dir(name)
	for _, spec := range file.Imports {
		imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
		switch {
		case imported == "runtime" && name == "internal/ledger/forward_format4.go" && spec.Name == nil:
			// It may see whether a contract is panicking, which the contract alone decides. Any other use is an impurity.
		case imported == "runtime" && name == "contract/declared.go" && spec.Name == nil:
			// It may see whether a method has a source, which the contract's types alone decide.
		case !ours && within(pkg, pure...) && (slices.Contains(impureImports, imported) || within(imported, "runtime")):
			found = append(found, "a pure package imports "+imported)
		case !ours:
		case within(pkg, "harbourline", "examples") && within(imported, "internal"):
			found = append(found, "an application imports "+imported)
		case within(imported, scenario...) && !within(pkg, slices.Concat(scenario, drivers)...):
			found = append(found, "the product imports the scenario's "+imported)
		case within(pkg, judges...) && !within(imported, slices.Concat(judges, judged)...):
			found = append(found, "a judge imports "+imported)
		case within(pkg, "contract", "internal/ledger") && within(imported, shell...):
			found = append(found, "the core imports "+imported)
		}
	}
	if within(pkg, pure...) || slices.Contains(simulated, pkg) {
		found = append(found, impurities(file)...)
	}
	if pkg != frozen {
		found = append(found, changesInHeads(file)...)
	}
	if pkg != "internal/protocol/rule" {
		found = append(found, comparedFormats(file)...)
	}
	return found
}

// namesFormat matches the ways in which code holds a ledger's format.
var namesFormat = regexp.MustCompile(`(?i)format(\(\))?$|^(l|ledger|h\.ledger|in|payload|saved)\.(Get)?version(\(\))?$`)

// comparedFormats finds comparisons of a format with a number. Zero is no format, but the lack of one.
func comparedFormats(file *ast.File) (found []string) {
	isNumber := func(e ast.Expr) bool {
		literal, ok := e.(*ast.BasicLit)
		return ok && literal.Kind == token.INT && literal.Value != "0"
	}
	isFormat := func(e ast.Expr) bool { return e != nil && namesFormat.MatchString(types.ExprString(e)) }
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.BinaryExpr:
			compares := node.Op.Precedence() == token.EQL.Precedence()
			if compares && (isFormat(node.X) && isNumber(node.Y) || isNumber(node.X) && isFormat(node.Y)) {
				found = append(found, types.ExprString(node)+" needs a name in package rule")
			}
		case *ast.SwitchStmt:
			if isFormat(node.Tag) {
				found = append(found, "a switch on "+types.ExprString(node.Tag)+" needs names in package rule")
			}
		}
	}
	return found
}

func impurities(file *ast.File) (found []string) {
	hasRuntime := slices.ContainsFunc(file.Imports, func(spec *ast.ImportSpec) bool { return spec.Path.Value == `"runtime"` })
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt, *ast.SelectStmt:
			found = append(found, "a pure package uses goroutines")
		case *ast.SelectorExpr:
			from, name := fmt.Sprint(node.X), node.Sel.Name
			if from == "time" && slices.Contains(clockCalls, name) || from == "rand" && !strings.Contains(name, "ChaCha8") ||
				from == "runtime" && hasRuntime && name != "Callers" && name != "FuncForPC" {
				found = append(found, "a pure package uses "+from+"."+name)
			}
		}
	}
	return found
}

func TestConventions(t *testing.T) {
	repository := os.DirFS("../../..")
	err := fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if path.Base(name) == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, name)
		if err == nil {
			for _, breach := range breaches(name, parse(t, string(source))) {
				t.Errorf("%s: %s", name, breach)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachBreachIsFound(t *testing.T) {
	for source, pkg := range map[string]string{
		`import "os"`:        "internal/ledger/hold",
		`import "runtime"`:   "contract",
		`import r "runtime"`: "internal/ledger",
		`import "runtime"; var n = runtime.NumCPU()`:          "internal/ledger",
		`import "runtime/debug"`:                              "internal/ledger",
		`var b = l.format() >= 5`:                             "internal/ledger",
		`var b = 4 < p.Format`:                                "client",
		`func f() { switch format {} }`:                       "cli",
		`var now = time.Now()`:                                "contract",
		`var n = rand.IntN(2)`:                                "internal/ledger",
		`func f() { select {} }`:                              "internal/validator/driver",
		`func f() { if n++; n > 1 {} }`:                       "receipt",
		`func f() { if n = g(); n > 1 {} }`:                   "receipt",
		`func f() { if g(); n > 1 {} }`:                       "receipt",
		`func f() { go f() }`:                                 "harbourline",
		`import "` + module + `internal/protocol/limits"`:     "harbourline",
		`import "` + module + `harbourline"`:                  "internal/scenario/audit",
		`import "` + module + `internal/scenario/workload"`:   "internal/validator",
		`import "` + module + `internal/validator/mesh/peer"`: "internal/ledger",
	} {
		if found := breaches(pkg+"/forward_format4.go", parse(t, "package p\n"+source)); len(found) != 1 {
			t.Errorf("%s in %s: found %q", source, pkg, found)
		}
	}
}

func parse(t *testing.T, source string) *ast.File {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return file
}
