package reason

// placed adds a cause whose first detail is a place. That is a path into a value, as in `arguments: "parts": element 0`,
// or a position in a source, as in `rooms.star:12:9`. Places are written in a fixed notation, which is part of the format.
func placed(name, sentence string) Cause { return define(name, "%s: "+sentence) }

// The faults that the contract library finds in a method's operations.
var (
	MissingSignature  = define("missing_signature", "the call needs the signature of %s")
	NegativeAmount    = define("negative_amount", "the amount %s is negative")
	LargeAmount       = define("large_amount", "the amount %s does not fit a balance")
	KeyTaken          = define("key_taken", "%s exists already")
	MistypedRecord    = define("mistyped_record", "the record %s is not of the type that the contract expects")
	FieldsWouldBeLost = define("fields_would_be_lost", "the change to a list in %s would lose fields that the contract's type lacks")
	Unwritable        = define("unwritable", "a %s cannot be written as JSON")
	Inexact           = define("inexact", "a %s cannot be written as JSON, since it holds text that is not UTF-8, "+
		"a malformed number, a time that RFC 3339 cannot express, or a field that an embedded type's method would drop")
	UnreadableRecord = define("unreadable_record", "the record %s cannot be written, since it could not be read again as a %s")
	UnfitResultType  = define("unfit_result_type", "the type in which the contract awaits the result of %s cannot cross ledgers")

	ResultBesideForward = define("result_beside_forward", "the method called Forward, and then returned a result of its own")
	NegativeScanLimit   = define("negative_scan_limit", "the limit %s of a scan is negative")
	LossyType           = define("lossy_type", "a %s cannot be written as JSON, since %s would lose its field %s")
)

// The ways in which JSON can fail to fit its type.
var (
	JSONMalformed    = placed("json_malformed", "malformed JSON")
	JSONEncoding     = placed("json_encoding", "not UTF-8")
	JSONHalfChar     = placed("json_half_character", "has a \\u escape that is half of a surrogate pair")
	JSONNesting      = placed("json_nesting", "nested more than %s deep")
	JSONNull         = placed("json_null", "must not be null")
	JSONNotString    = placed("json_not_string", "must be a string")
	JSONNotBool      = placed("json_not_bool", "must be true or false")
	JSONNotArray     = placed("json_not_array", "must be an array")
	JSONNotObject    = placed("json_not_object", "must be an object")
	JSONNotInteger   = placed("json_not_integer", "must be an integer that fits %s")
	JSONNotTime      = placed("json_not_time", `must be a time with its zone, such as "2027-01-05T12:00:00Z"`)
	JSONNotBase64    = placed("json_not_base64", "must be base64")
	JSONNotOfType    = placed("json_not_of_type", "is not written as a %s must be")
	JSONLength       = placed("json_length", "must have %s elements")
	JSONRepeated     = placed("json_repeated", "%s appears twice")
	JSONUnknownField = placed("json_unknown_field", "%s is not a known field")
	JSONMissingField = placed("json_missing_field", "%s is missing")
	JSONFieldCase    = placed("json_field_case", "%s differs from the field %s only in letter case")
	JSONUnreadField  = placed("json_unread_field", "a %s cannot be read, since the method that it inherits would lose its field %s")
)

// The faults for which a Starlark source is refused.
var (
	ScriptTooLarge      = define("script_too_large", "%s is larger than %s bytes")
	ScriptNoMethod      = define("script_no_method", "%s declares no method")
	ScriptSyntax        = define("script_syntax", "%s:%s: the source does not compile; the command that proposes it says why")
	ScriptPanicked      = define("script_panicked", "%s: the interpreter panicked")
	ScriptNUL           = placed("script_nul", "the source has a NUL byte")
	ScriptSourceNesting = placed("script_source_nesting", "the source is nested more than %s deep")
	ScriptStatement     = placed("script_statement", "a contract has no load or while statements")
	ScriptExpression    = placed("script_expression", "this expression is not available in a contract")
	ScriptName          = placed("script_name", "%s is not available in a contract")
	ScriptLongName      = placed("script_long_name", "a name is longer than %s bytes")
	ScriptAugmented     = placed("script_augmented", "%s applies to a variable or an element")
	ScriptTarget        = placed("script_target", "only a variable or an element can be assigned to")
	ScriptParameters    = placed("script_parameters", "a function has more than %s parameters")
	ScriptVariadic      = placed("script_variadic", "a contract has no *args or **kwargs")
	ScriptLiteral       = placed("script_literal", "a contract has no floats or bytes")
	ScriptSlash         = placed("script_slash", "a contract has no floats; // divides integers")
	ScriptClauses       = placed("script_clauses", "a comprehension has more than %s clauses")
	ScriptReadRule      = placed("script_read_rule", "may_read must be a function of a member and a key")
	ScriptLateMethod    = placed("script_late_method", "methods are declared at the top level of the file")
	ScriptMethodName    = placed("script_method_name", "method %s must be 1 to %s letters, digits, - or _")
	ScriptMethodTwice   = placed("script_method_twice", "%s is declared twice")
	ScriptNoContext     = placed("script_no_context", "a method's first parameter is its context")
	ScriptUntyped       = placed("script_untyped", "takes must give the type of %s: str, int, bool, list or dict")
	ScriptStrayType     = placed("script_stray_type", "takes names something that is not a parameter")
)

// The faults with which the dialect's own rules end a Starlark run.
var (
	ScriptSteps        = placed("script_steps", "the contract takes more than %s steps")
	ScriptNesting      = placed("script_nesting", "a value is nested more than %s deep, or contains itself")
	ScriptCallDepth    = placed("script_call_depth", "functions call each other more than %s deep")
	ScriptLargeInt     = placed("script_large_int", "an int is larger than %s bits")
	ScriptNotInteger   = placed("script_not_integer", "%s is not an integer")
	ScriptArgumentType = placed("script_argument_type", "must be of type %s")
	ScriptKeyType      = placed("script_key_type", "a key or an index is a string, an int or a bool, not %s")
	ScriptJSONKey      = placed("script_json_key", "the keys of a JSON object are strings, not %s")
	ScriptUnwritable   = placed("script_unwritable", "a %s cannot be written as JSON")
	ScriptEncoding     = placed("script_encoding", "a string is not UTF-8")
	ScriptAttribute    = placed("script_attribute", "%s has no .%s")
	ScriptScanLimit    = placed("script_scan_limit", "scan: the limit is from 1 to %s")
	ScriptRangeBits    = placed("script_range_bits", "range takes ints of up to %s bits")
	ScriptRangeSearch  = placed("script_range_search",
		"only an int of 32 bits can be looked for in a range; compare it with < instead")
	ScriptPairs       = placed("script_pairs", "a dict is made from a dict or from pairs")
	ScriptSortedNames = placed("script_sorted_names", "sorted takes key and reverse by name")
	ScriptSortKey     = placed("script_sort_key", "a sort key is a string, an int, a bool or a tuple of those")
)

// The faults with which the interpreter ends a Starlark run.
var (
	ScriptFail            = placed("script_fail", "fail: %s")
	ScriptMissingKey      = placed("script_missing_key", "key %s not in dict")
	ScriptIndex           = placed("script_index", "index %s out of range")
	ScriptDivision        = placed("script_division", "floored division by zero")
	ScriptModulo          = placed("script_modulo", "integer modulo by zero")
	ScriptOperands        = placed("script_operands", "%s %s %s is not defined")
	ScriptComparison      = placed("script_comparison", "%s %s %s cannot be compared")
	ScriptNotIndexable    = placed("script_not_indexable", "a %s cannot be indexed by a %s")
	ScriptNotIterable     = placed("script_not_iterable", "a %s is not iterable")
	ScriptNotCallable     = placed("script_not_callable", "a %s cannot be called")
	ScriptUnassigned      = placed("script_unassigned", "the variable %s is used before it is assigned")
	ScriptFrozen          = placed("script_frozen", "a frozen value cannot be changed")
	ScriptRecursion       = placed("script_recursion", "function %s called recursively")
	ScriptMissingArgument = placed("script_missing_argument", "%s: missing argument for %s")
	ScriptParameterType   = placed("script_parameter_type", "%s: for parameter %s: got %s, want %s")
	ScriptInterpreter     = placed("script_interpreter", "the operation here failed; contracttest shows the interpreter's message")
)
