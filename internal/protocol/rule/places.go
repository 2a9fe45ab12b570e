package rule

// CommitsHavePlaces has a log numbered in the order of a root's decisions, however each of those arrives.
const CommitsHavePlaces Rule = 8
