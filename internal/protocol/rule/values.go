package rule

// The rules of format 6 for the values of Go contracts.
const (
	ValuesReadBack      Rule = 6 // no method for reading passes over a field unnoticed, and a record reads back as it was written
	RivalWritersJudged  Rule = 6 // a struct that embeds two writers, and so inherits neither, loses none of their fields
	EnumsListed         Rule = 6 // a list of bytes that have methods for JSON or text is read by those methods
	CopiedWritersJudged Rule = 6 // a declared method that writes only an embedded field may not lose the others
	WritersReplayed     Rule = 6 // a method that is run again calls its values' methods for writing again
)
