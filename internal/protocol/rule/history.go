package rule

// HistoryInStorage lets a validator move old history off its disk. An earlier binary would tell readers that it is pruned.
const HistoryInStorage Rule = 5
