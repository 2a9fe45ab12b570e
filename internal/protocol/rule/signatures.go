package rule

// CutsSigned lets a call start only if it names its root's latest cut. It goes by the format of that cut, and not the ledger's.
const CutsSigned Rule = 7
