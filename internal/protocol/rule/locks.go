package rule

// LateWaitersYield has a tree that has waited long for a lock give way to those that have time to use it.
const LateWaitersYield Rule = 6

// CrowdsRetryLast has a call lose its age if it is refused for an overload or a wrong guess, as it does for an outage.
const CrowdsRetryLast Rule = 8

// ForecastsKeepTheirPlace exempts from LateWaitersYield a writer that readers have run ahead of.
const ForecastsKeepTheirPlace Rule = 8
