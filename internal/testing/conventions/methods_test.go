package conventions

import (
	"go/ast"
	"go/types"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoTypeOfTheCoreHasTooManyMethods(t *testing.T) {
	const mostMethods = 80
	for _, pkg := range []string{"ledger", "ledger/hold", "validator/blockpath"} {
		names, err := filepath.Glob("../../" + pkg + "/*.go")
		require.NoError(t, err)
		require.NotEmpty(t, names)
		methods := map[string]int{}
		for _, name := range names {
			source, err := os.ReadFile(name)
			require.NoError(t, err)
			for _, declared := range parse(t, string(source)).Decls {
				if f, ok := declared.(*ast.FuncDecl); ok && f.Recv != nil && !strings.HasSuffix(name, "_test.go") {
					methods[strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*")]++
				}
			}
		}
		for receiver, count := range methods {
			require.LessOrEqual(t, count, mostMethods, "the methods of %s in %s", receiver, pkg)
		}
	}
}
