package conventions

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
)

// frozen is the first release's ledger, which is never edited.
const frozen = "internal/migrate/format1"

// changesInHeads finds each if whose head does more than declare names, or keep what a call returns beside its error.
func changesInHeads(file *ast.File) (found []string) {
	for node := range ast.Preorder(file) {
		branch, isIf := node.(*ast.IfStmt)
		if !isIf || branch.Init == nil {
			continue
		}
		head, assigns := branch.Init.(*ast.AssignStmt)
		keepsError := assigns && len(head.Rhs) == 1 && fmt.Sprint(head.Lhs[len(head.Lhs)-1]) == "err"
		if !keepsError && (!assigns || head.Tok != token.DEFINE) {
			found = append(found, "the if that asks "+types.ExprString(branch.Cond)+" changes state: do that on the line before")
		}
	}
	return found
}
