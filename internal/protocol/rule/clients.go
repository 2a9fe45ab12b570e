package rule

// NameClashesStop gives the code invalid, and not id_reused, to a mark that claims the name of another file. The `batch` of
// format 6 can be told to pass over id_reused, and would then pay that file's lines again under ids of its own.
const NameClashesStop Rule = 8
