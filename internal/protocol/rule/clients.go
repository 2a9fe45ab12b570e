package rule

// NameClashesStop gives the code invalid, and not id_reused, to a mark that claims the name of another file. The `batch` of
// format 6 can be told to pass over id_reused, and would then pay that file's lines again under ids of its own.
const NameClashesStop Rule = 8

// PortsTakeNamesOnce rejects a port's arguments or result that give a name twice, or have half of a character, since two
// readers could differ on what those say.
const PortsTakeNamesOnce Rule = 8

// OtherVersionsRefused refuses a call for another version of its contract as a conflict, so that its id can still be used.
const OtherVersionsRefused Rule = 8

// PairsHidden keeps the second keys of drafts from a program that may be too old to read them.
const PairsHidden Rule = 8
