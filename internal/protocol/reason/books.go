package reason

// Causes about events, statements and listings.
var (
	TooManyParties  = define("too_many_parties", "the event %s names more than %s members")
	StatementBarred = define("statement_barred", "%s may not see the statement of %s")
	NotABalance     = define("not_a_balance", "%s is a record, and only a balance has a statement")
	BadListCursor   = define("bad_list_cursor", "the cursor is not from this member's listing of this prefix on this ledger")
	StateMoved      = define("state_moved", "too many of the records changed while their read rule was being asked")
	RuleFailed      = define("rule_failed", "version %s of contract %s cannot say who may read this, since its read rule failed: %s")

	ScriptRecordRule    = placed("script_record_rule", "may_read must be a function of a member and a key, and perhaps the record")
	ScriptStatementRule = placed("script_statement_rule", "may_see_statement must be a function of a member and a key")
)
