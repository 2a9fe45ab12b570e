package script

import (
	"errors"
	"regexp"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// interpreterFaults recognizes the interpreter's commonest errors, which have no types. A pattern's groups are its
// cause's details. Each pattern has a test, so a release of the interpreter that rewords an error is noticed, and only
// the pattern changes. Any other error is certified by its position alone.
var interpreterFaults = []struct {
	cause   reason.Cause
	pattern *regexp.Regexp
}{
	{reason.ScriptFail, regexp.MustCompile(`(?s)^fail: (.*)$`)},
	{reason.ScriptMissingKey, regexp.MustCompile(`^key (.*) not in dict$`)},
	{reason.ScriptIndex, regexp.MustCompile(`^(?:\w+ )?index (-?\d+) out of range`)},
	{reason.ScriptDivision, regexp.MustCompile(`^floored division by zero$`)},
	{reason.ScriptModulo, regexp.MustCompile(`^integer modulo by zero$`)},
	{reason.ScriptOperands, regexp.MustCompile(`^unknown binary op: (\w+) (\S+|not in) (\w+)$`)},
	{reason.ScriptComparison, regexp.MustCompile(`^(\w+) ([<>]=?) (\w+) not implemented$`)},
	{reason.ScriptNotIndexable, regexp.MustCompile(`^unhandled index operation (\w+)\[(\w+)\]$`)},
	{reason.ScriptNotIterable, regexp.MustCompile(`^(\w+) value is not iterable$`)},
	{reason.ScriptNotCallable, regexp.MustCompile(`^invalid call of non-function \((\w+)\)$`)},
	{reason.ScriptUnassigned, regexp.MustCompile(`^(?:local|global) variable (\S+) referenced before assignment$`)},
	{reason.ScriptFrozen, regexp.MustCompile(`^(?:\w+: )?cannot [a-z |=]+ frozen (?:list|hash table)$`)},
	{reason.ScriptRecursion, regexp.MustCompile(`^function (\S+) called recursively$`)},
	{reason.ScriptMissingArgument, regexp.MustCompile(`^(\w+): missing argument for (\w+)$`)},
	{reason.ScriptParameterType, regexp.MustCompile(`^(\w+): for parameter ("?\w+"?): got (\w+), want (\w+)$`)},
}

// located places an error of a run at the innermost position in the contract's source, if it has one.
func located(place string, err error) *fault.Fault {
	if failure, ok := errors.AsType[*starlark.EvalError](err); ok {
		for _, frame := range slices.Backward(failure.CallStack) {
			if frame.Pos.Line > 0 {
				place = frame.Pos.String()
				break
			}
		}
	}
	return fault.At(place, classified(err))
}

func classified(err error) *fault.Fault {
	if ours, ok := errors.AsType[*fault.Fault](err); ok {
		return ours
	}
	for _, known := range interpreterFaults {
		if groups := known.pattern.FindStringSubmatch(err.Error()); groups != nil {
			var details []any
			for _, group := range groups[1:] {
				details = append(details, group)
			}
			return fault.Worded(err.Error(), known.cause, details...)
		}
	}
	return fault.Worded(err.Error(), reason.ScriptInterpreter)
}

// uncompilable is the fault for an error from the parser or the resolver. Only the line is certified, since where on it
// a parser gives up is its own affair.
func uncompilable(path string, err error) *fault.Fault {
	line := int32(1)
	if bad, ok := errors.AsType[syntax.Error](err); ok {
		line = bad.Pos.Line
	} else if all, ok := errors.AsType[resolve.ErrorList](err); ok {
		line = all[0].Pos.Line
	}
	return fault.Worded(err.Error(), reason.ScriptSyntax, path, line)
}
