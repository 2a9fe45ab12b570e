package reason

// Guessed refuses a tree at a record that many others want.
var Guessed = define("guessed", "the call ran ahead of a change to a record that it reads, and must run again")

// Why a numbered log could not be used.
var (
	KeyOfLog = define("key_of_log", "the key %s belongs to a numbered log, which can only be appended to")
	NotALog  = define("not_a_log", "the keys of the log %s hold something else")
	NoLogs   = define("no_logs", "numbered logs need a ledger of format 7")
)
