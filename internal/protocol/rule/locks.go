package rule

// LateWaitersYield has a tree that has waited long for a lock give way to those that have time to use it.
const LateWaitersYield Rule = 6

// CrowdsRetryLast has a call lose its age if it is refused for an overload or a wrong guess, as it does for an outage.
const CrowdsRetryLast Rule = 8

// ReadersWait ends Forecasts. No tree runs on another's uncommitted write, and one that has done so in format 7 is refused.
const ReadersWait Rule = 8

// DryLogsFresh has a dry run's append judge a log by its present length, and not by one that it has read before.
const DryLogsFresh Rule = 8

// RootsTakeTurnsAtLogs lets appends to a log go together only if their trees have one root, so that its order is a serial one.
const RootsTakeTurnsAtLogs Rule = 8
