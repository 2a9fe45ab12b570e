package rule

// LateWaitersYield has a tree that has waited long for a lock give way to those that have time to use it.
const LateWaitersYield Rule = 6
