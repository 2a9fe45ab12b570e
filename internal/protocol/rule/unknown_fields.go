package rule

// UnknownFieldsKept has a Go contract that writes back a record keep the fields that its type lacks.
const UnknownFieldsKept Rule = 8
